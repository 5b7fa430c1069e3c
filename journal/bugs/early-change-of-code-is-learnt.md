# A code that changes soon after its warm-up is learnt

**Found by** a tester of the metrics, and kept as a known issue.

**How it showed.** On a collector with one line, `onu_state` went from 5 to 6 after 25 windows, and never alerted. After 28 it took 58 polls.

**Cause.** The next code was scored as a small step of a gauge. With so few samples that was not rare enough to alert before the fault itself had taught the test.

**Fix.** A new value of a code that has only had one is scored like a dead line's reading, whatever its distance.

**Test.** `TestACodeThatChangesSoonAfterItsWarmUpAlerts`, for each start from 20 to 44 windows. Such a collector alerts by the eighth poll, and by the second once it has had 60 windows.
