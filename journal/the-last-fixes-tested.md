# The last fixes of 0.8, and the checks after them

Three testers had up to an hour each on 4e807e19, and others 15 to 30 minutes with each group of fixes. They ran real processes, on a machine whose host often took a third of its processor time. The last change of the product is in f7d6ac21.

| part | finds | made by this round's fixes | fixed or undone |
| --- | --- | --- | --- |
| From a sample to its page | 7 | 3 | 5 |
| Lists of lines, NetBox, sign-on and upgrades | 7 | None | 5, one of them only where addresses are synced |
| The record check | 2 | None | 1 |
| The fixes of `accept`, `apply` and paging | 4 | 4 | 1, in part |
| The fixes of replaced states and decays | 4 | 3 | 2, in part |
| The fixes of pages and NetBox | 4 | 4 | 4 |
| The fixes of those finds | 4 | 2 | 1 |

**The latest testers still found bugs,** and half of the 32 came from fixes. Two fixes of needless pages were undone. Where a fix ended a hidden outage and made a needless alert, it stayed, and the new bug is a known issue.
No tester has tried [the fix for slower backups](bugs/crash-hides-a-link-beside-a-slow-backup.md), nor [that for aged lines](bugs/x2-aged-line-alerts-after-repair.md). Neither was timed.

## The record check

The campaign ran on f7d6ac21 with the unused seed 5207, beside other work. Of its 23 runs, 20 passed. **So it does not pass.** None lost data or changed an answer.

| run | rule | what happened |
| --- | --- | --- |
| `one-relay` | D2, twice | Two faults from a relay's outage alerted after their repair. That is a known issue. |
| `horizon` | H2, in 26 of 29 windows | Addenda were still open up to 70 s past their horizon, until the members that were cut off came back. The run had 15 changes of leader. It was not traced. |
| `simulated-places` | `not-blinded`, once in 1,718 windows | A line was blind, though six prompt verdicts spoke against a fault. Its seed is 520719004. It was not traced. |

Two of the spoilt records, for Q1 and Q3, went unnoticed by their rules. That was not traced either.
`oncall.py` with two Alertmanagers passed, and so did `upgrade.py` from 0.7.0 and from 0.6.0.

Before that, a tester changed five of the checker's rules, and a second reader took four. The fifth excused the page of any voter that is cut off, and was narrowed to those that reach no other.
One of that tester's runs, on frozen and full disks, broke C2 on probed lines while the checker was being edited. Its record was not kept. The same seed passed on later code, with the finished checker.

## The scripted cases

All 308 ran on f7d6ac21, those that need cores of their own too. 304 pass, seven of them as copies.

| case | result |
| --- | --- |
| specs-zte-ports-have-two-numbers | It shows. It is a known issue. |
| client-warning-never-ends, core-empty-late-list-published-late | They show, as in 0.7.0. The first wants a ticket to end as it turns critical, and the second shows a stated limit. |
| oncall-blind-incident-swallows-fault | No result: by chance its node lay on the committee that it had killed. A second run gave none either. It passed on a build just before these. |

Controls were not run again. The copies were not tried on the builds that had their bugs.

| copy of | what differs |
| --- | --- |
| specs-relay-journal-ends-in-zeros | The journal's folder has its new name. |
| client-follow-late-skips-its-start | The next windows' reports wait too, so that the followers start at the right one. |
| core-last-window-of-epoch-refused | The epoch comes from larger committees, since a new line no longer needs a move. |
| edge-ignoring-a-metric-blinds-for-good | Its metric is no traffic, whose rise no longer alerts. |
| edge-successor-without-poller-ends-fault | It goes on though the change never ends, and allows no healthy window. |
| path-slow-committee-loses-faults | It reads addenda. |
| stress-failed-handshakes-lock-out-readers | It goes on if the aggregator has closed a connection. |

The random test of routes ran only on CI's four seeds after these fixes. It has never run on 1,000.

## The main job at full size

**Question.** Does the last build keep the 5% and lose no clear fault over 200 windows at full size, with liars and storms, when its leader's machine and then most voters' machines lose their power? On one machine those share a disk and a kernel, and a killed process closes its connections. So it needs five machines for the voters, and some for the fleet and the readers.

One run had 951c1c49, whose aggregators are those of f7d6ac21. Five voters had two cores each. Four machines held 12,000 simulated collectors, of which a tenth lied, and one held 40 readers. Those five sent with a delay of 30 ms, and lost 0.1%. Every tenth window was a storm on all 2 million lines.

| windows | how many | latency |
| --- | --- | --- |
| Calm, with the leader's loss of power among them | 175 | Median 0.22 s, and 0.59 s at most |
| Storms | 20 | 0.45 to 0.91 s |
| Three voters without power for 50 s | 4 | Deferred |
| The first set after that | 1 | 8.1 s |

On average 0.15% of a window's alerts were false. Every clear fault of a published window was found in time. Those of the deferred ones came as late alerts, and none was lost. The scorer gave up on the first of those after 45 s, so the four were scored again afterwards.
A deferred window fails a run's score, so this run did not pass. 82 late lists were incomplete, and 995 copies of windows agreed.

## CI

| commit | result |
| --- | --- |
| 55e31f77 | Five tests in real time failed, beside other work at a load of 250. It was stopped. |
| 951c1c49 | All passed in a fresh clone, in 31 minutes, with [those tests in two rounds](ci-queue.md#the-tests-in-real-time-go-first). |

It has not passed five times in a row, and the README's two commands were not timed again on two cores.
