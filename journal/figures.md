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
