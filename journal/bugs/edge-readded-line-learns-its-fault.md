# A faulty line that was retired and added again read healthy

Found by the tester of the collector.

**How it showed.** One `apply` left a line at 8 dB out, and the next had it again. It read healthy for good.

**Cause.** A retired line counted as well, so its fault ended. It also comes back under a new id, which had no fault.

**Fix.** A line that is out of the inventory counts as blind. Staging its name again copies its fault and its baselines to the new id. Its old collectors [keep their baselines too](ops-restore-ends-fault-of-added-line.md).

**Test.** `TestAFaultOutlivesItsLinesRetirement`, and the event `absence` in `TestNoEventMakesALastingFaultReadHealthy`.

**Cost.** A new kind of command, 865, so that stored entries apply as they did. A retired line's baselines stay in the log. A name that is reused for another line may need accepting.
