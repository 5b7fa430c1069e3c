# Undoing an `ignore` brought back old states

**Found by** the tester of collectors, on real processes.

**How it showed.** Two links changed while a config ignored their state. Afterwards the repaired one alerted and the dead one read healthy.

**Cause.** A faulty series came off the shelf with its old sample. A healthy one was dropped, so nothing missed it.

**Fix.** All series of such a state are shelved, and come back unknown. From Kafka they are then read back.

**Test.** `TestStatesThatChangeWhileTheyAreIgnoredAreReadBackOrUnknown`.

**Cost.** With direct writes, the lines are blind until their states come again.
