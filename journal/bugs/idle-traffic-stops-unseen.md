# Traffic that is often idle can stop, and read healthy

A lead from earlier work, which the developer of the lines reproduced in a unit test. It is open.

**How it shows.** A counter has no rise in 30% of its polls, at random. It stops, and the next 100 windows read healthy.
The lead was about lost disks, but the line's own collector does no better, and nor did that of ce223ae. From 20% to 30% it depends on the line.

**Cause.** From three zeros in ten, a series' low side is not tested. A little under that, the stop's own zeros take it there before they alert.
Only a cached counter's beat says how long a pause may be.

**The choice.** ce223ae passed such a level on in the reserve. Its successors were then blind on some stopped lines, at 26% and 30%.
But at 45% and 70%, 19 healthy lines had up to 486 blind windows and 147 alerts among them. That is [the bug](fitful-traffic-after-move.md) that was fixed, so the level is not put back.

A run of zeros is evidence only against a stated law of idle spells. A household that is idle for a night gives the same samples as a stop. Learning that law takes days of history, in a new stored format. That was not tried.

**What failed.** A run of zeros was tested against the series' own share of them, as if polls were idle independently. The stop then alerted from its 35th window.
But healthy lines that go idle alerted too. In `audit/trial`, 15 of the 39 cases of idle traffic and calls became invalid, where none had been, and `idle-by-night` was at 1e-9 or less in 29% of its windows.
Up to the end of a night, its samples are those of a stop. So no test of them alone is right about both.

**Test.** `TestKnownIssueTrafficThatIsOftenIdleStopsUnseen`. The same runs showed two other bugs, which are fixed: [a drift to zero](stopped-traffic-drifts-to-zero.md) and [a repair that never ended](stale-polls-keep-a-repair-alerting.md).
