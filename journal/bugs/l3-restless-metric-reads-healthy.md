# A metric that was switched off read as healthy (L3, W31)

Found by the code reviewer.

**How it showed.** A line at 3 dB that had never flapped read as healthy for four hours. The test of the rule had only one metric, and so saw it blind.

**Cause.** That of [the flapping neighbours](edge-flapping-neighbours-end-fault.md).

**Fix.** The same.

**Test.** `TestFlappingNeighboursHideNoFault`.

**Cost.** The same.
