# Clocks that were corrected by over 10 minutes blinded every line fed by Kafka (K62)

**Found by** reading the manual.

**How it showed.** The cluster had followed clocks that were ahead. Once they were set right, every sample from Kafka counted as stale, until a restore.

**Cause.** The cluster's time cannot go back. A sample that is written directly is moved by the collector's own skew. One from Kafka was not, since it may really be that old while only the collector's clock is wrong.

**Fix.** Aggregators tell collectors how far the cluster leads the voters' clocks. A collector whose own clock agrees moves Kafka's times by as much. Two other ways were rejected. Running the cluster's time slow takes a day for 15 minutes at 1%, and skews counters' rates. Running the consumer on the machine's clock makes its marks lie in the future, so a hung broker would look caught up.

**Test.** `TestAStreamIsTestedWhileTheClusterLeadsEveryClock` and `TestCollectorsHearHowFarTheClusterLeadsTheClocks`.

**Cost.** One new kind of frame, sent only in that state. The windows' times still stay ahead: `TestKnownIssueAClusterThatFollowedWrongClocksStaysAheadOnceTheyAreCorrected`.
