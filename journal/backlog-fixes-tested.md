# The bound of 8,640 windows, tested

One bug was found and fixed: [a long backlog stopped followers](bugs/long-backlog-stops-followers.md).

Each run had 40 lines, a restart of every voter and a wiped voter. `verify` passed after each.

| run | outcome |
| --- | --- |
| An outage of 2,000 windows of 100 ms | No fault was lost. |
| A cut of 2,000, with a backup and a restore | 864 late lists answered 410, as those that are open at a backup do. The rest had every fault. |
| Open windows of 0.5.0, upgraded during a cut | No fault was lost in 115 windows. |

Beside a dead committee, after a day's outage by the clocks, at 2,000 lines:

| | 1,080 windows | 8,640 |
| --- | --- | --- |
| The leader's share of a core, while lists wait | 13% | 29% |
| Its greatest memory | 105 MiB | 116 MiB |
| What a voter with a merger sends while lists end | 0.3 MB/s for 40 s | 1.5 MB/s for over 140 s |

`TestTheLongestBacklogLosesNoFaultAndHoldsNoWindow` took 637 s on two busy cores, so give `-tags integration` a longer `-timeout`.

Not explained: in a cut of 4,800 windows of 100 ms, on crowded cores, live windows were 15 s behind from about the 3,200th. Not run: full size and retention.
