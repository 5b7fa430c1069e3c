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

## A cluster that stays ahead

This is still open. Three real voters ran 15 minutes ahead, and their clocks were then corrected. Faults that a poller on another machine wrote over HTTP went on alerting, since its time was the collectors' own.
By its code, the Kafka consumer judges age by the cluster's time alone, and would call every sample stale.

| option | why it was not built |
| --- | --- |
| Run the cluster's time slower until the clocks catch up | Repaying 15 minutes in 3 hours takes 8%. Counters' rates would be wrong by as much, and the default tolerance is a tenth. |
| Let the consumer go by its machine's clock | One collector's slow clock would make a backlog look fresh. |
| Tell collectors how far the voters' clocks are behind | Clocks that wrongly go back look the same, and would then blind lines whose pollers are right. Only the topic's newest timestamps tell the two apart. |

The next thing to try is the last option, used only while those timestamps agree. The consumer must then survive its time going back.

## Restores

A restore took revocations back to the backup's. A warning alone would leave a stolen token working until somebody acted, so each aggregator keeps them in a file outside its data, and commits again what the log lacks.
The revision was the backup's plus 2^32, the same for two restores. It now comes from the lineage, which is the time of the restore and some random bits.
