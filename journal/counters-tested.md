# Faults on counters that had begun to read healthy

**Problem.** The new rules for [traffic](traffic-is-use.md) and [errors](errors-before-and-after-an-alert.md) removed most false alerts on counters. To see what they had cost, the same samples went to the release, to the new test, and to the new test after it had loaded the release's baselines in the middle of the fault.
There were 35 stories, at polls of 10 s, 1 minute and 5 minutes. Floods under 34 names went through `quorvet detect`, and three real collectors were upgraded with seven faults standing.

| found | cause | now |
| --- | --- | --- |
| A trunk among households read healthy in its second fall, and after a repair to 40% | Any return over a third of its floor made it a household | Only a return from keepalives on its first day does. |
| A trunk at half its traffic read healthy in 474 of 600 windows, after a surge to three times | The baseline took the climb for noise | A surge teaches no noise, and none of the 600 is healthy. |
| A storm of broadcasts read healthy under a name that no profile had | Its unit made it traffic | It is a count of failures, and so are late packets. |
| An alert for a rise went on after an upgrade or a change of config | A standing fault keeps its old bounds | It ends. On real collectors the line was then blind until its traffic was back. |
| A harmless burst of 6 to 10 s made a healthy line blind | Quick polls count one burst many times | One burst must last for 25 s. |

Through the upgrade, standing falls, stops and floods alerted in every window. An alert for sparse errors was blind for 12 windows, and none read healthy.

**The price.** These are from `--quick --liars none --polls 10s,1m,5m,15m`, on seed 31, for a million lines.

| | before | a first day by the clock | a first day above its floor |
| --- | --- | --- | --- |
| A trunk's fall among households that reads healthy, polled each minute | 38% | 0.8% | 0.8% |
| The same every 5 minutes | 32% | 4% | 4% |
| Blind households, cameras and trunks | 26 | 299 | 90 |

A household whose first session was a download may not have another for a day, so the time that it spends under its floor does not count.
What is left is a few lines at polls of 10 s, which began in a download and never fall as far as keepalives. They are blind until they are accepted, and used to alert.
On seed 32, keeping surges out of the noise changed no false incident and no missed fault, and left blind lines at 102.

**Not changed.** A flood of retransmitted, duplicated, paused or policed packets, or a full queue, alerted in the release. These also come with every download, so they stay traffic. State `bad: high` to test them.
Alerts for sparse errors still outlast a repair by a pause, and an unnamed total can alert on a small new collector. Each has a test.
