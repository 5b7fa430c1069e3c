# A page that was silenced in Alertmanager never ended

**Found by** reading the code.

**Cause.** Alertmanager drops the end of a silenced or inhibited alert.

**Fix.** Its list says which those are. One that it had earlier listed as active fires on until it has been active for 15 s again, and then ends. One that was silenced from its start just ends.

**Test.** `suppressed_test.go`.

**Cost.** After a silence that is longer than `repeat_interval`, the page rings once more.
