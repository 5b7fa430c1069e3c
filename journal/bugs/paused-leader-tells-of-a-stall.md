# A leader that was paused in a commit told of a stall when it woke

**Found by** the tester of [the fix for stalled disks](disk-stall-blames-old-addresses.md), which caused it.

**How it showed.** After 3 pauses of 4, sets took 7 to 9 s, although another voter had led for 20 s.

**Cause.** The old leader counted its own pause as its proposal's wait.

**Fix.** Only the time for which it has run counts. After 15 pauses of 16, sets then took under 0.3 s. One took 6 s, on an overloaded machine, and was not traced.

**Test.** `TestALeadersOwnPauseIsNoStall`.

**Cost.** None.
