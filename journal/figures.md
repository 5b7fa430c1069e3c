# The published figures

[Performance](../docs/performance.md) names no commits. This entry does, and says what went wrong while measuring.

## The builds

| figures | build |
| --- | --- |
| Before the path was rebuilt | Aggregators of 341c992, with the simulator of ffb92e0 |
| Full size on the standard network, storms, and 20,000,000 lines | f26f9a3 |
| Liars who fill the link | 1b0cf9a |
| One machine, beside earlier builds | ed7ea5b |
| More lines | 7e96961 and fb5b7f6 |
| The real test on 50 machines | f87fe9a |
| The real test on 720 machines | 28109ca |

Since f26f9a3 the aggregator has changed only in how it moves lines between collectors, and in the spellings that `apply` refuses. The collector's test changed after both runs of the real test.

## Before and after

Both on the standard network at full size, with collectors that disagree. The earlier runs were short, so they give a typical or a worst window, and no p99.

| case | 341c992 | now, p99 |
| --- | --- | --- |
| All prompt | 0.36 s typically | 0.39 s, and 0.19 s typically |
| Late liars | 10.3 s | 0.52 s |
| Stragglers | 10.4 s | 0.51 s |
| 30% lost | 10.4 s | 0.84 s |
| The leader frozen | 0.78 s | 0.46 s |
| A storm on every line | 5.5 to 9.4 s | 1.24 s |

## How many machines

The plan was 1,000. One-core machines cost the same whether they work or wait, and starting 1,000 and running 66 windows did not fit the 900 core-hours that were set aside for all tests.
720 did. Each ran 16 or 17 collector processes. The restarts spoilt the run's CPU counters. One window without a failure cost the five about 4.5 core-seconds.

## The outage that we did not plan

The power of one aggregator was cut, as planned. Our script had unpacked the program and its keys without syncing them, so the cut left those files empty. The store itself was whole.
We restarted the aggregator and did not check that it ran. That was our mistake, and not the product's.

Eight windows after the cut, the script killed the leader and a follower, and a tenth of the collectors' machines were destroyed. Three of five were now down.
The two that restarted waited for the third, as they should: they cannot know that their disks are current. Nothing was decided for 110 s, until we put the files back.
The first window was readable 1 s after that aggregator started, and the whole backlog after 15 s.

What it showed:

- Twelve windows were labelled `deferred`, and none that was late said `published`. All five replicas agreed afterwards.
- **The sets of the backlog were poor.** 10,800 collectors reconnected and sent ten windows each, over about 8 s. Two owners took a lull in that for its end, after 2.5 and 3 s.
  In five windows, a third to a half of the lines were undecided.
- Late alerts made up for it. The storm that fell in the outage had 1,327,496 alerts in its set and the other 672,504 as late alerts.
  Weak faults on undecided lines were lost: the calm windows after it found about two thirds of the planted faults, against four fifths otherwise.
- Ten of the twelve late lists said that they were incomplete. We did not check their clear faults one by one, since the scorer counts a deferred window as finding nothing.

**Not fixed.** The quiet rule was tuned on the rush after a close, which lasts 0.1 s. A window that is already deferred has no reason to hurry, so the obvious change is to let it wait for the cutoff.
That must not hold back the timely windows behind it, and it needs a full-size outage to test. Our simulated clusters have too few collectors to return that slowly.

## Still unexplained

- On the 720 machines, the storm in which the leader was killed took 2.5 s. The next leader stood at 0.4 s and the reports were in at 0.7 s. A second election came at 2.1 s, but the set should have been out before it.
- In the row with the leader frozen, the slowest late alert took 10 s. The median was 0.09 s.
- With 20,000,000 lines, the slowest windows were between failures, and not in them.

## The rest of the manual

These are of 8f34fa10, on a shared virtual machine of 32 cores, at a load of 10 to 140. The seeds from 73100 to 73109 had not been used. Runs in real time have no seed.

| figure | `go run ./lab/...` | before | now |
| --- | --- | --- | --- |
| Onset to page: dead, flapping, 30% loss | `probing onset probes FAULT`, three runs each | 17, 17, 57 s | 17.5, 16.9, 57.3 s |
| The same through Prometheus | `probing onset prometheus FAULT`, once each | 11, 11, 38 s | 11.5, 11.5, 41.4 s |
| [The noisy network](../lab/probing/README.md): probes a second, and healthy lines that are blind | `probing simulate --seed 73101 --lines 3500 --length 40m` | 0.93, 0.13% | 0.98, 0.29% |
| 15% loss, and 8% | `probing simulate --seed 73100 --lines 300 --faults 0.1 --length 3h --lasts 2h --loss 0.15` | 3 minutes; an hour or more | 181 s; 6 of 27 lines in two hours |
| A newcomer's warm-up | `probing young --seed 73109`, and with `--limited 0.4` | 10, 19 minutes | 9.8, 17.7 |
| A limited modem: first load, and loss until it is blind | `probing modems --seed 73108` | 17 a second; 40 to 90 s | 18 to 19; medians of 40 to 70 s, and 130 s at most |
| The same loss, hidden by ten | The same | 2 to 6 minutes | Medians of 110 to 290 s, and 660 s at most |
| Blind after loss, and after outages | The same | 11, 40 minutes | Medians of 10.5, and 12 to 25. A test of other outages allows 45. |
| A collector's CPU: Influx, OTLP, remote write, pings | `probing cost SOURCE --measure 4m`, the worst of three | 1.1%, 1.1%, 1.2%, 0.7% | 1.39%, 1.48%, 1.61%, 0.91% |
| Its memory, MiB | The same | 27, 27, 28, 17 | 26.9, 27.1, 28.3, 17.7 |
| Probes to find 30% loss, and 15% | `detectors drills --all --seed 73102`, [seven kinds](../lab/detectors/README.md#time-to-find-a-fault) on quiet collectors | 45, 95 | 40, 96 |
| The worst attack's mean FDP | `rules attacks --seed 73103`, built with only the default rule | 2.73% | 2.70% ± 0.11, and no clear fault hidden |
| Bytes an alert, over a year | `history`, stopped once it was written | 3.73 | 3.66. After one month it is 5.5, or 5.0 once restored. |
| 20% of liars: windows with a capture, in committees of 21 and 45 | `placement -seed 73105 beyond` | Half; none | 40 of 100; none |

Both outputs of `plan` in the manual were the same, and so was [the table of Kafka's bytes](../lab/kafka/README.md). The rest came from throwaway tests on the packages' own helpers:

| figure | seed | result |
| --- | --- | --- |
| A stored inventory of 2,000,000 lines | 73105 | 4.3 MB with names in sequence, 11.8 with random names, and 18.9 with random addresses too |
| A rotation of 12,000 collectors | 73106 | 82 steps. At 45 windows each, that is 10.25 hours. |
| Lost probes until a fault is clear | 73104 | 9 at one a second, and 7 at one a window |
| A delay that rises by two thirds | 73104, 15 runs | 57 windows. The manual said 12 minutes. |
| Errors that are cached for 2 or 5 minutes | The same | 11 refreshes on a line that had none, and otherwise one |
| A rise to six errors a minute, from none or a tenth of that | The same | 3 to 17 minutes |
| A rise to three a minute, from none | The same | 17 to 22 minutes |
| The same, from a tenth of that | The same | 23 to 90 minutes in 11 runs. **Four still read healthy after 2.8 hours.** The manual said 20 minutes. In 0.4.0, six did. |

### What looked worse

- **Blind healthy lines doubled.** With `--lines 250 --limited 0.9`, 03f7ee07 took them from 0.25% to 1.05%, and c2650e4d from 1.16% to 1.84%. Both are fixes for limited modems, and [the second rise](fixes-tested.md) was known. With no faults at all, 0.002% are blind.
- **A collector's CPU is about a third higher.** We suspected the recent changes. But side by side, with `--warm-up 7m --measure 3m`, 90937edb took 1.45% for Influx and 1.01% for pings, and this build 1.47% and 1.03%.
  The twelve main runs shared seven cores, and eight of the nine fed ones included a save. The earlier figures' own build was not run again.
- **A decay of light took 40 s to find, and not 24.** That is the seed: 91 still gives 24.
- A first run of `history -windows 259200`, with all five aggregators on two busy cores, had not made its first report after about two minutes. With more cores, that took 24 s.

Not measured again: Kafka's CPU and its round of 250 polls, which is arithmetic; a collector's writes over 20 minutes; and the first table of the detectors' results.
