# The reason for partial loss was "probe_success 1, expected 1"

Found by the tester of the collector.

**How it showed.** Three of nine incidents for 15% loss gave it.

**Cause.** The value was the last window's mean, and the evidence that of many windows.

**Fix.** It is the mean since the loss began, over about 100 samples. An outage still gives its own window's.

**Test.** `TestTheReasonForPartialLossShowsTheLoss`.

**Cost.** None.
