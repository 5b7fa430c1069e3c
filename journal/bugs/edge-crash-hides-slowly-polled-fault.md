# After a crash, a link that was down read healthy until its next poll

Found by the tester of the collector.

**How it showed.** A link was polled every 30 windows, and failed just after a save. After SIGKILL the probes called the line healthy for 26 windows.

**Cause.** The saved verdict of the link was healthy, and nothing knew that a poll had been lost.

**Fix.** After a start, a line with an active fault has no verdict until each metric that missed a poll has been polled again.

**Test.** `TestAFaultyLineIsBlindAfterACrashUntilEachMetricIsPolled`.

**What failed.** A first fix waited for a time. If the poller stayed down, that time ran out with no poll.

**Cost.** Such a line is blind for up to one poll of its slowest metric.
