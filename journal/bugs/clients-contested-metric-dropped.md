# After two pollers overlapped, a metric was never tested again, and its line read as healthy

Found by the tester of the clients.

**How it showed.** A poller was replaced, with an overlap of a few polls. The new one's error counters had other totals. They were dropped as `ambiguous` for good, and a hundredfold rise read as healthy.

**Cause.** There were two. Once the series in use had stopped, only one that read like its last value could take over, and a counter never does.
And a metric that has stopped is passed over, so the line's link alone made it healthy.

**Fix.** After four silent polls, the test is asked whether it can go on with the other series (`detect/standby.go`). It can with a counter, since only rates are compared, and with a value within the tolerance.
A series that is stuck is not taken, and only a counter that moves may end a fault. While a metric comes only from a series that is not tested, its line is blind. `accept` lets any standby take over.
The step between two counters' totals is no longer read as a rate, at any change of series.

**Test.** `standby_test.go` in the collector.

**Still open.** One poller has read 8 dB and the other 28, and the tested one stops. Either it was stuck while the line changed, or the other is wrong, and both give the very same samples.
Shifting the baseline by their difference would call a fault of 20 dB healthy in the first case. Keeping it would page for every line in the second.
So the line is blind: `TestKnownIssueALineIsBlindIfItsPollerStopsAndTheStandbyHadDisagreed`.

**Cost.** 16 bytes a series. Such a change of pollers is blind for about four polls.
