# The larger changes of 0.8, and who tried to break them

Three testers had about an hour each on b84e5594. Others then had 20 to 30 minutes with each group of fixes, and two more with the fixes of those finds. All ran real processes, on a machine whose load was 100 to 400 on 32 cores.

| part | finds | made by this round's fixes |
| --- | --- | --- |
| The system's limits | 5 | 1 |
| The record check | 2 | None |
| Upgrades, restores, NetBox and sign-on | 5 | None |
| [Incidents and pages](bugs/standing-faults-tested.md) | 5 | 4 |
| [Replaced states, and slow disks](bugs/the-rule-for-replaced-states-tested.md) | 9 | 8 |
| [Detection](bugs/fixes-of-doubtful-evidence-tested.md), ports and pings | 8 | 7 |
| [Lists of lines](bugs/lists-beside-other-edits.md), NetBox and the console | 6 | 4 |
| [The fixes of pages](bugs/standing-faults-tested-again.md) and NetBox, again | 9 | 9 |
| The fixes of states and detection, again | 6 | 6 |

Of the last two rows' 15 finds, 10 were fixed, and 5 are known issues. Those last fixes have had no tester.

**Each new rule fixed its kind and broke its neighbours.** The random tests that guard the rules passed all along. What they do not draw, the testers did: upgrades, a device's own stamps, lines of many ports, and slow polls.

All 286 scripted cases that need no cores of their own ran on b84e5594. One that had passed [showed again](bugs/overtaking-page-outlasts-its-acknowledgement.md).

## The record check

It now also covers restores, corruption, probes and pages, and each of its 42 new rules [can fail](../audit/outside/README.md). Of 17 runs on an unused seed, 12 passed, and none lost data.

| run that broke a rule | cause |
| --- | --- |
| `one-relay` | The checker expected a port's repair to show while its relay was down. And a fault from a relay's outage alerted late, which is a known issue. |
| `members` | The run wiped two of three voters. |
| `mergers`, `horizon` | Starved cores. `horizon` also showed a thin window that held later ones, which is fixed. Its two elections of 4 s were not traced. |
| `false-poller` | The checker took a collector that was still starting for one that was fed. That is not mended. |

Its author loosened three rules, and a second reader took two of them and half of the third. The other half would have turned the late alert above into a note, so that rule still breaks.

## What the fixes cost together

These are milliseconds, in three alternate runs on a machine that ran nothing else.

| benchmark | b84e5594 | c4699ac7 |
| --- | --- | --- |
| A collector's `AFedWindow` | 76, 70, 82 | 78, 76, 79 |
| Its test's `Window` | 4.4, 4.4, 4.7 | 4.8, 5.2, 4.7 |
| A relay's `Take` | 0.83, 0.81, 0.93 | 0.79, 0.89, 0.83 |

## CI did not pass here

| commit | result |
| --- | --- |
| 280d9128 | The lanes in real time failed, at a load of 300. It was stopped. |
| f302c341 | All passed but two things. A build was killed from outside, so the manual's drill did not run. And [one test timed out](bugs/large-read-times-out-under-the-race-detector.md) under the race detector. |
| c4699ac7 | Unit tests, lint, benchmarks and installs passed. `TestEveryActKeepsThePromises`, `TestAnUpgradeLosesNothing`, `TestRealAlertmanagersThroughFailoversAndAnOutage` and `TestARelayFollowsEditsAndMoves` failed. It was stopped with 272 of about 900 queued jobs left, and none failed by then. |

In the last run the virtual machine's host took 39% of its processor time, in one sample near the end. Reports came seconds late, and that is the likely cause.
The last three of those tests then passed once with nothing else running, the upgrade only from 0.7.0. The first was not run again.
The Alertmanager test failed in the same way in both starved runs: an acknowledged fault paged again after the outage. That was not traced.

## Leads

- After a crash, a wrong finding that a state was replaced lasted one window, and yet its dead line stayed healthy. The trigger is gone, but why it stayed was not traced. Start here.
- An upgrade from 0.7.0 once delayed `ticket_after` and `--up-to` by 12 to 20 windows.
- Cut off from their relay, two collectors once reported old faults again after 10 s.
- On b84e5594 and since, a dead link read healthy in a fuzzer if slow polls overlapped only once. And a decay that stays 5 dB down and wobbles stops alerting.
- Both fuzzers of renames timed out as they replaced collectors, on old and new builds. So new members were tested only by wiping baselines.
- Beside a feed of leases, `apply --wait` can exit with 1 though it applied.
- `accept --incident` on a merged incident says only that the body needs `lines`.
- With a load of 300, `TestEveryActKeepsThePromises` deferred 362 of 398 windows. Its late lists then ended out of order, as they may after an outage, and its rules `in-order` and `chain` broke. Under that load an acknowledged fault also paged again in `TestRealAlertmanagersThroughFailoversAndAnOutage`, and drills failed or timed out. All passed on a quiet machine.
