# Large edits of lines, and every other large command

## The problem

[Puts of facts](large-edits-in-steps.md) went in steps. An edit that also added, retired or rewired lines was still one command, which held every set behind it for seconds.
Timing each command on real aggregators showed three more of that kind:

- The swap of a large put carried 8 bytes for each line, for the guard. A put that changes few of its 2 million rows sorted them all on the apply loop.
- At 20 million lines, the end of a missed window's late list hashed every undecided name there: 1.1 s with no alert, and a storm's list has twice the names. After an outage, each missed window did so in turn.
- A set with every line undecided took 1.1 s to check, and late alerts on such a window 0.4 s, since both listed every line.

And a put of every address at 20 million lines could not be sent at all. Its 1.2 GB were over the limit of 256 MiB.

## Designs

| part | design | verdict |
| --- | --- | --- |
| New lines' facts | Write them under provisional ids, and shift them at the swap. | The shift is unbounded. Not built. |
| | Issue the ids first, inactive. | Every lookup by name would meet lines that may never exist. Not built. |
| | **Hold the lines.** Other edits of lines wait, so the ids are known. | Chosen. Those edits used to wait too, along with everything else. |
| A put of a line that is being retired | Make it again on the shadow, before or after the retirement. | Either order loses it for a renamed line. **So it waits**, and is planned again. |
| The new epoch | Work it out on a goroutine of each replica. | The sender cannot know when a slow replica is done. Not built. |
| | Store a half-built epoch. | A second format for epochs. Not built. |
| | **Rehearse it**: commands that only advance a cache. | Chosen. Moves use it too. A replica that restarts meanwhile does the rest in one command. |
| The guard's keys | Rows of a table. | Memory mirrors those. |
| | **Chunks by hash, in a stream.** | Chosen. A small edit reads a chunk for each of its lines, and a trim drops them all. |
| Returning lines' anchors | **Copy them in steps**, and clear an id's strays when it is really issued. | Chosen. Giving up an edit then deletes none. |
| A late list's digest | Refuse a seal that is out of date, as for a record. | Live and missed lists end on different goroutines, so that would be common. **The replica hashes it itself** instead. |

A step is also bounded by the pages that it rewrites. Before, 65,536 scattered rows of 20 million were one step of over 100 MB.

## What it gained

`go test -run - -bench LargeEditsOfLines -benchtime 1x ./internal/aggregator/admin -lines 2000000`: a million lines in random order, one replica in memory, old and new side by side on a busy machine.

| | the longest command, before | now, in two runs | the whole edit, before | now |
| --- | --- | --- | --- | --- |
| Rewire, with new addresses | 1.7 s | 42, 40 ms | 9.4 s | 7.8, 9.4 s |
| Add | 2.0 s | 34, 77 ms | 11.0 s | 8.2, 9.8 s |
| Retire | 1.4 s | 42, 59 ms | 6.5 s | 4.4, 8.4 s |
| Bring back | 4.4 s | 175, 171 ms | 16.5 s | 12.9, 24.9 s |

The second run was by itself, later, when the machine was busier.

On three real voters with 20 million lines, after 25 s down in a storm, the end of the missed list took 120 ms on the apply loop, and its 20 million late alerts 110 to 330 ms. The first set that closed after the start took 1.1 s.
That run had 2,100 collectors, five for each line, and no liars. It was stopped before its final score.

**The sender.** `inventory put` spent 4 to 5 s on 2 million rows before it sent any, mostly on a map of names and on growing one buffer. It now takes 1.2 s.
The aggregator reads rows on a second goroutine, and sorts edits and keys in parts that fit the cache. Those were not timed apart.

| three voters, 2,100 collectors and their readers, all on five cores, with storms and a feed of addresses | seconds |
| --- | --- |
| 2 million lines: a put of every address, and a second | 16, 21 |
| There: rewiring a million lines, and adding 500,000 | 17, 9 |
| 20 million lines: a put of every address, and a second, before the command was made quicker | 214, 163 |

At 2 million no set took over 0.5 s in the last twelve windows, and the leader never changed. At 20 million the slowest storm beside the puts took 1.3 s.

## Crashes

Three real aggregators took 14 puts that each rewired and labelled 200,000 lines and added 5,000, beside small edits. In 13, one or all three were killed during the put.
Eight were confirmed and whole. Six were uncertain, and left nothing. None of 290 confirmed small edits was lost, the slowest put of a label took 0.5 s, and the three exports were the same.

## What is left

- **An edit of every committee's lines makes every collector fetch its list at once.** With five voters, 12,000 simulated collectors and 40 busy readers on five cores, that starved them all. Links broke, and windows were deferred for minutes. The fleet took most of the processor, and the voters spent half of the rest collecting garbage. They now collect less often while sets are overdue. That was not run again, nor on enough cores.
- The last command still writes the compressed difference in one piece, and a checkpoint the whole inventory. The swap deletes a key for each 64 lines.
- The first epoch is one command: 5 to 7 s at 20 million lines, before any window.
- An evacuation, and an acceptance of very many lines, were not looked at.
- An `apply` still holds its file and a trial table, and a dry run a trial table.
- Steps wait for each other. With 30 ms of round trip, the 700 steps of 20 million addresses should add about a minute. That was not measured.
