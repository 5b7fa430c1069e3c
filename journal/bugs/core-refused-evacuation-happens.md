# A refused evacuation was carried out

Found by the tester of the core.

**How it showed.** After a colleague's quarantine, an evacuation got 400. Its move was staged all the same, and its committee was not quarantined.

**Cause.** It was two commands, each guarded by itself. The second was overtaken, and the retry mistook the first for somebody else's work.

**Fix.** `state.Evacuate` stages and quarantines in one command, which takes its turn on both topics. No request submits two guarded commands any more.

**Test.** `TestAnEvacuationIsMadeWholeOrNotAtAll`.

**Cost.** A new kind of command, at level 4.
