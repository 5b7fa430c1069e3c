# A large edit beside a feed of leases

**Problem.** An edit was refused if another had set the same column of one of its lines since its position. A put of a whole export takes seconds, and sets every address. So a feed of leases overtook every try.

| option | verdict |
| --- | --- |
| Let it through | Not built. A request that was held up would undo newer ones. |
| Check only the cells that it changes | Not built. Each try is planned anew, and so would undo the leases of the tries before. A put that changes every address would still starve. |
| Whoever commits first keeps the cell | Not built. An older request that was held up could commit first, and beat its own sender's newer one. |
| The client sends small batches | Not built. An edit is all or nothing, and its risks are judged as a whole. |
| **A repeat names its first position, and goes before the edits whose senders had seen more than that** | Chosen. |

Such an edit was sent while the put was under way, so either order is right. The replicas take its cells out of the put as they apply it, and nothing can come in between.
A change of place or of labels cannot be left out, since the other edit may have set another part. That still gets 412, and wins on the next try.

A line's hash grew from 36 bits to 56, so its key takes 8 bytes and not 5. A collision used to cost a repeat, and would now drop a change.
With 2,000,000 rows and 1,000 leases, the chance of one is 3% at 36 bits, and 3 in 100 million at 56.

**Measured.** One real aggregator on a busy machine had 200,000 lines and about 20 leases a second. Its export was put back with a new label.
Before, the put was still trying after 40 s. Now it took 14, 15 and 16 s. Of about 300 leases it undid 22 to 25, which is about a second's worth.
With 1,500,000 lines and three aggregators of two busy cores, one run took 279 s, much of it in collecting the request's garbage. It undid 184 of 3,737 leases, and two of the feed's requests found no majority.
A replica takes about 1.1 s to apply a million changed rows, and applies nothing else meanwhile.

**Left.** A lease from before the first try loses to the file, as it would to a small one. Nothing in a file says how old it is.
