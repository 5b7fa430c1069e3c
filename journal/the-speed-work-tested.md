# The speed work of 0.8, and who tried to break it

[The worst window](the-worst-window.md) has the times, and links to each part's own entry. This one has what new testers found in those changes and in the fixes beside them, on real processes. Each had 20 to 35 minutes.

| part | finds | made by these changes | fixed |
| --- | --- | --- | --- |
| Deposits, calls back, and a voter's start | 3 | All | [All](bugs/outage-links-wait-for-the-set.md) |
| A collector's early test, and replaced states | 6 | 2, in which a dead link read healthy | 3, with both of those |
| Incidents and the way to Alertmanager | 6 | 3 | 5, with all of those |
| A storm's views, compression, and the second form of calls back | None | | |
| The fixes of the second and third rows | 2 | Both | [The one](bugs/tl-relay-restart-renamed-dead-link-healthy.md) in which a dead link read healthy |

That last fix had no tester. On the tester's random feeds, 8 of 167 lines with two links still read healthy with a dead one, where ffb12e4d has 15. The other open finds are known issues.

## What held

- Two recorded runs, with and without mergers, had 7,317 clear faults and broke no rule. That was an early form of the deposits. The record check has not run on the last build.
- Outages of 137 s lost nothing, also with collectors of 0.6.0 and 0.7.0 in the fleet. Nor did probed lines that got new addresses in four kinds of outage.
- Twelve pairs of storms on old and new code lost no clear fault. Readers of 0.6.0 and 0.7.0 got the same bytes as today's.
- Of 1,200 lines with about 12,000 series, 13 had one blind window that the old collector did not give them. In one of those the old one had alerted. That was not traced.

## What the collector's changes cost together

The fixes on a sample's path were not timed singly. These are [the same benchmarks as before](what-the-fixes-of-0-8-cost.md#the-collector-and-the-tracker), three times each in turn. The host was busy in half of the runs, so they could show only a large cost. In the quietest run of each, `Plant` took 4% to 17% longer.

| ms | ffb12e4d | f9d53d96 |
| --- | --- | --- |
| `Window` | 5.2, 10.5, 5.6 | 6.9, 5.7, 5.4 |
| `Plant`, polls of 1 s | 33, 48, 41 | 50, 39, 49 |
| The same in a storm | 71, 105, 81 | 107, 76, 102 |
| `Plant`, polls of 10 s | 17, 28, 17 | 27, 18, 29 |
| `AFedWindow` | 86, 161, 97 | 139, 96, 96 |
| `Fibre`, polls of 10 s | 8.6, 18.2, 10.0 | 18.1, 12.8, 10.7 |
| The same with lines off | 11, 17, 12 | 17, 12, 18 |
| `Fibre`, polls of 60 s | 3.1, 4.6, 3.9 | 5.0, 3.0, 2.4 |

## Not tested

Kafka and a real Prometheus beside the early test, the rule for deep dips, and a weak late alert that rounding could lose. The scripted cases were not run as a whole.

## Leads

- After outages, no voter answered for one window for 60 s. It happened once, on the old and the new build at the same moment.
- With two gossiping Alertmanagers that restarted, 8 ended pages once stayed firing, and 586 rang twice.
- A confirmed dead link is blind in about one window of five under a lagging poller.
- A whole committee's weak alerts in a storm come or go with timing, on both builds alike.

## Tests that changed

- `TestAStormThatIsSlowForEveryLeaderCostsOneElection` has slower links, so that its sets are as overdue as before. Four stories of replaced modems gained a poll, and one bound of the new test of routes follows the manual. [A test of buffers](bugs/flaky-sample-log-buffers.md) has another percentile. Each had a second reader.
- Two had none. `TestEveryOwnerLearnsHowOftenTheCollectorPolls` expects the new flag for deposits. Two of the audit's broken builds were fitted to the new merge of places, and the audit still catches both.
