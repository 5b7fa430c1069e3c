# The test of the feeds' fixes

Each run had one aggregator and up to three collectors, as processes in a network namespace, with windows of 1 s. The senders were scripts, and the broker was kfake.

## What held

- Seven kills of all collectors, for up to 70 s. No healthy line alerted, and the faulty one never read healthy. After the longest, the logged samples were counted as `late`, with a warning that blames the feed's clock.
- Running collectors judged every line on a full disk, and while a write of the sample log hung.
- gnmic's states outlasted an upgrade from 0.5.0, added partitions, kills, new leaders, and a resync with old dates. Lines were blind for 17 s after the topic grew.

## Found

| bug | from the fixes? | now |
| --- | --- | --- |
| [Deltas that start a moment late are refused](bugs/late-starting-deltas-are-refused.md) | Yes | Fixed |
| [The sample log's cost](bugs/sample-log-makes-garbage.md) | Yes | Mostly removed |
| [No restart on a full disk](bugs/full-disk-stops-collectors-restart.md) | No | Fixed |
| [A stopped gauge reads healthy](bugs/stopped-gauge-reads-healthy.md) | No | Fixed in part |
| [Four cases that had no test](bugs/feeds-that-look-like-others.md) | Left by them | Open |

## The changed tests

- The known issues that became plain tests all assert the right answer, at least as strictly: malformed points, both on clocks that go back, old acceptances, codes, swapped counters, crashes, and a stranger's answers.
- The feeds' fuzz checker now allows NaN, but only in the undated sample that stands for a malformed point. That is sound.
- `TestAListWaitsUntilTheHorizonForASeatThatMayHaveItsReport` expects 15 minutes and not 14, since the horizon now counts from the outage's end. Its margin is the same.
- `TestABacklogBeyondTheHorizonWaitsAHorizonFromTheOutagesEnd` had lost its check for blind lines. That is back for all but the last two windows, which are rightly published before their reports come.
