# When every clock is wrong

## The problem

The voters' median was believed at once. With a shared time source a day ahead for 15 s, the leader deferred 8,640 windows, and then waited a day for the next to close.
Windows are decided once and in order, so going ahead cannot be undone. A start with the same error looks just like an outage of a day.

## The options

| option | verdict |
| --- | --- |
| Limit how fast time may gain | No. Feeds more than a minute or five off the cluster's time count for nothing, so a real jump of a day would blind the fleet for as long as the gaining took. |
| Ask the collectors | No. They often share the source. |
| Never believe a jump while running | No. A suspended host's monotonic clock stands still. |
| Believe a jump once it has lasted | Chosen. |

Believing a false jump costs about its size, and doubting a true one costs the wait. So a jump must last as long as it is large, up to 10 minutes. A peer whose
monotonic clock confirms the jump ends the wait at once, which covers one suspended machine. A start is checked against the log, and waits 20 s if it is over five
minutes from it. That is 20 s more after every long outage and most restores. We chose it as longer than a time daemon takes to set a clock at boot; we did not measure those.

No wait is long enough for every error. So time also never goes back by over 10 minutes: the cluster goes on deciding ahead of the clocks, and `status` says so.
We first meant to stop and wait instead, taking every feed to be useless then. But a collector corrects the timestamps of a poller on its own machine, so the usual set-up goes on alerting.
A restore returns to the right time, and collectors follow it back.

`audit/simcluster/time_test.go` has errors of a day in both directions, with none, one and all of the aggregators restarting.

## Restores

A restore took revocations back to the backup's. A warning alone would leave a stolen token working until somebody acted, so each aggregator keeps them in a file outside its data, and commits again what the log lacks.
The revision was the backup's plus 2^32, the same for two restores. It now comes from the lineage, which is the time of the restore and some random bits.
