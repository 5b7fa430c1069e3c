# A dead link read healthy after its device's clock was set back

**Found by** the third tester of the feeds, on real processes. 0.5.0 has it too.

**How it showed.** A device whose clock was 20 s fast repeated UP. The clock was set right, and the link failed. The line alerted for 18 s, and then read healthy for good.

**Cause.** A state dated between two equal ones was taken for a write that had been overtaken.

**Fix.** Not if the later one is still in the future. The line is then blind until its state comes again. The log of states keeps the doubt, and not the sample, which might raise none after a restart.

**Test.** `TestAFailureIsNotOvertakenByARepeatFromAFastClock`.

**Cost.** None known. A right clock that goes back just after a repeat still looks like an overtaken write.
