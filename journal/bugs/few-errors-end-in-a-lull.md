# A fault of a few errors a poll ended in a lull

Found by a developer, who ran a tester's upgrades from 341c992 again.

**How it showed.** A clean line had two to four CRC errors a poll, and alerted. Soon after the upgrade it read as healthy for good. It needs no upgrade: of 20 such lines, 16 alerted and were then healthy in 2,608 windows.

**Cause.** Such a fault has clean polls by chance, and a few passed for its repair. It then waited to outlast a spell again, or the level rejoined it as drift.
Its errors were also learnt as the line's steady rate while it waited for its first alert.

**Fix.** After such an alert the line is blind until its lull is too long for the fault's own rate (`detect/weigh_trickle.go`), as already held for steady errors and for loss. No rate is learnt from a line that is blind for a spell.

**Test.** `TestAFewErrorsAPollAreNotRepairedByALull`.

**On the way.** Only dropping the wait for a spell after an alert left 1,457 of 1,917 healthy windows in a smaller run.

**Cost.** 8 bytes a series. A repair takes about as many clean polls as would have had 16 of the fault's errors.

**Still open.** Such a fault can be learnt before it alerts, as [other errors can](errors-outrun-by-their-tolerance.md): `TestKnownIssueARiseToAFewErrorsAPollIsMissed`.
