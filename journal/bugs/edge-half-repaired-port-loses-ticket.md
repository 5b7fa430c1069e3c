# A port that regained half of its light lost its ticket

A tester found it with two ports that were both 0.8 dB down.

**How it showed.** The one that had been 1.8 dB down was resolved, and the other stayed open.

**Cause.** A fall ended when a step gave back half of it, or its level two thirds, whatever was left.

**Fix.** Both now ask that what is left be too small to count as a fall, by the measure that begins one. Asking for two thirds in both would still have ended a fall of 6 dB with 2 dB left.

**Test.** `TestAFallEndsOnlyOnceWhatIsLeftOfItWouldBeNoFall`.

**Cost.** A splice that leaves about half a decibel keeps its ticket until it is accepted, or for 7 days. So can a fall that mends slowly while the port drifts the other way.

**What the fix broke.** A tester found that a repair in two steps kept its ticket for 0.2 dB (`vs-slight-remnant-holds-ticket`), since the remnant was measured against the smaller fall. It is now measured against the whole one: `TestARepairInTwoStepsEndsAFallAsOneStepDoes`.

**Left.** Steps in watts do not add up, so a large partial repair there still ends the ticket (`vs-watts-partial-repair-ends-ticket`).
