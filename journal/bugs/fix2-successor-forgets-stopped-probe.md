# A successor forgot a probe that had stopped

Found by a second tester of the fixes.

**How it showed.** Lines that were blind for want of pings read healthy on their temperature, once their collectors were replaced.

**Cause.** A probe is awaited for a day after its last sample. An heir that never had one counted from 1970.

**Fix.** It counts from the hand-over.

**Test.** `TestAnHeirAwaitsAProbeThatItHasNeverBeenSent`.

**Cost.** None.
