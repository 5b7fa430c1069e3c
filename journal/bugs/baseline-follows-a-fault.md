# A baseline followed a slow decay, a small step or a new code

**Found by** the project's own tests, and the developer of the feeds.

**How it showed.** A fall of 16 dB over a day never alerted. Nor did a step of three to five times the noise, and then its repair did. On a collector with two lines, a code that changed just after the warm-up was learnt.

**Cause.** Nothing bounded how far a baseline went in all, and it moved before a small step was certain.

**Fix.** A baseline stays within two tolerances of where it began. A count of the windows past the tolerance finds a small step, and puts the baseline back. A code's change is never noise. See [slow faults](../slow-faults.md).

**Test.** `TestASlowDecayAlertsInTheEnd`, `TestASmallStepAlertsWithNoTolerance`, `TestAYoungCodesChangeIsNotLearnt`.

**Cost.** A harmless drift of three tolerances needs an `accept`. A line is blind for four windows after a small step's repair.
