# Liars could erase from a reserve that a probe had worked

Suspected by the tester of the moves, and shown in a unit test.

**How it showed.** Of five members, one was dead and two liars left a probe out. The renewed reserve no longer said that it had worked. After lost disks, the line's death would have been blind, and no alert.

**Cause.** A level stayed as it was unless a majority said otherwise, but that list was replaced whole.

**Fix.** The same rule holds for the list.

**Test.** `TestLiarsCannotEraseThatAProbeHasWorked`.
