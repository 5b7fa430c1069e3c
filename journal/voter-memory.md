# What a busy voter's memory is

## The problem

Beside storms, puts of every address and 40 busy readers, voters took up to 809 MiB, against a target of 700. Nobody had profiled the heap at that size.
These runs saved a profile at each new peak of the live heap: 2 million lines, three voters with 7,200 links each, on five cores.

We expected the resident tables to be the cause. Names, places and committees are only 70 MiB. The live heap reached 690, and while it is near the runtime's limit the collector runs three times a second.

| at the peak, in MiB | before | now | change |
| --- | --- | --- | --- |
| A report by line | 118 | about 30 | Its rows are columns of how each line differs from a calm one. A page of zeros takes nothing. |
| Storms listed as ids, for reports, reasons and suspects | 53 | under 5 | They stay sets. |
| A put's keys, in the last command and the log | 62 | 0 | They go [in steps](large-edits-of-lines.md). |
| The cache of windows | 64 | 32 | A storm is 4 to 6 MiB in each form, so it still fits. |
| Faults that a seat has missed | 23 | not weighed apart | Three of five sets are nearly always empty, and then take nothing. |
| A table of facts that a slow export keeps | 56 for each large put | 0 | The export's rest goes to disk once its table is replaced. |
| Facts, and their shadow | 110 to 126 | the same | |
| Links, with their buffers | 70 | the same | Go's TLS keeps what a storm's report has grown. |
| Reports that are kept as evidence | 30 to 40 | the same | |
| The log's tail | 18 to 30 | the same | |

| for exports | why not |
| --- | --- |
| Cut one short when its table is replaced | A nightly export would fail beside a nightly put. |
| Always spool | The disk whose stalls depose a leader would take every export. |
| Charge the old table to the budget | That makes others wait, and frees nothing. |

## The result

The kernel's high-water marks, with a storm in every third or fifth window, and puts of every address, of a label on every line, and of every address again. Each is one run, on five cores that were always busy.

| | MiB |
| --- | --- |
| Three voters, before | 836, 905, 924 |
| Five voters and 12,000 collectors, now | 672, 676, 676, 678 and 711 |
| The same, after also rewiring a million lines | 679, 680, 686, 697 and 732 |
| The same, once [the fleet had starved them](large-edits-of-lines.md#what-is-left) and was shaking hands again | 850 to 878 |
| 20 million lines, three voters with 2,100 links, storms and a first put of every address, no busy readers | 2,393 to 2,488 |
| The same, with a second put | 2,719 to 3,193 |

**Both targets are still missed**: narrowly at full size, by the leader that also takes the put, and at the large size by a put that replaces every address.
The runtime's limit is now 2.3 GiB at 20 million lines, where it was 3.5. No allocator enforces the budget, so nothing here is bounded by construction.

## What stands in the way

At 20 million lines, a follower holds 1,580 MiB: 540 of facts, 280 of names, 260 of indexes, 230 of places and committees, and the rest for faults and reports. A shadow and its index add 670. That leaves 300 MiB of 2.5 GiB for garbage, a storm and the store.
The leader also holds the tracker's 153 MiB, and 150 to 460 of storms that it reads as slices. The sender holds the put.

The swap must be instant, so the shadow must be in memory. Only facts that are read from mapped files, or a smaller row, would change that. Neither was built.
