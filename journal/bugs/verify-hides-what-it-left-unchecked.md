# verify said "No difference" of late lists that it had not reached

H3, which a tester found by hand on 0.7.0.

**Cause.** The walks of the late lists and of the addenda end at the first that is open, as beside a dead committee. Nothing said so.

**Fix.** A `Verification` has `late_through` and `addenda_through`, and the command prints "Not checked" with the first window that was left out. It still exits with 0, since an open list is no fault.

**Test.** `TestVerifySaysFromWhereAnOpenListKeptItFromChecking`.

**Cost.** None.
