# A fall from a gauge's ceiling stayed weak

Found by `audit/trial`.

**How it showed.** A fall of 19 dB stayed at p = 4e-7.

**Cause.** The fall was the gauge's first step, and was taken for its resolution.

**Fix.** A step that is not yet trusted is at most the coarsest of the other lines.

**Tests.** `TestAFallFromAGaugesCeilingIsClear`.

**Cost.** None known.
