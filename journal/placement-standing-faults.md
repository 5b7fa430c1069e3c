# A fault whose witnesses are all gone

[Holding moves back](placement-changes.md) cannot help when the old collectors are distrusted, overruled or wiped. Five drills on a running
cluster (`standing_test.go` in `internal/aggregator/admin`) each had a collapsed line read as healthy, with nothing blind:

| drill | windows from the alert to "healthy" |
| --- | --- |
| Three of five, or all five, lose `data/` | 21 |
| Evacuation | 51 |
| A forced move | 91 |
| One of five lies, and two lose `data/` in turn | 47 |

The aggregators know that the line was faulty. Only a collector knows when its baseline began, and whether the level has changed since.

| option | verdict |
| --- | --- |
| The leader keeps moved lines blind until an operator accepts them | Works with any collector. But it cannot tell a wiped collector from a modem that was off for 20 windows, nor see a repair. Not built. |
| Hand the old baseline to the new collectors | Lets others shape an honest test, and in an evacuation they are the liars. Not built. |
| List the faults in the assignment | Every new fault would make 12,000 collectors fetch 3,500 names. Not built. |
| Keep the standing faults in the log, by a new command | Exact, and closes the way back to the last release at the first fault. Not built. |
| Append them to each Status, and let a collector abstain | Shipped. Old collectors skip the bytes. |

The earlier entry refused to tell collectors which lines alert. That was about refusing to *learn*. Here the baseline is learnt as before, and
a p-value is only ever replaced by a missing one, which cannot make it invalid.

## What went wrong on the way

**Abstaining is not enough.** With 9 of 21 abstaining and 2 lying, 12 verdicts are not blind, and 10 are no alert. A rolling loss of disks passes through that state. So the leader
keeps a standing fault blind while the members without a verdict could have made it clear. At first it did so whenever one member had no data and no majority passed the line. The audit
showed that one liar could then blind a weak fault in any window in which it did not alert.

**An incident's lines are not its faults.** The first build told collectors of every line in a `fault` incident. When a node's collectors restarted under a young
fault, all 200 lines joined that incident, and all 200 stayed blind for good. A line must now have alerted too.

**The incident resolved anyway.** In the same drill 198 of its 200 lines came back, and it let the last two go as modems that were off. They stayed blind, and nobody was paged.
A cut no longer swallows a fault that small, and a collector keeps its doubt for as long as the line is blind.

**Any change is not a repair.** A line that goes from bad to dead has changed too, and with no bad direction configured a repair looks like a new fault, for ever. So the
direction is judged, and a second warm-up must confirm it. That also keeps a flapping line in doubt.

**An old acceptance.** A collector acted on acceptances of a coming line only when the epoch began, however old they were. It now acts at once, and only on those that it hears after it has the line.
