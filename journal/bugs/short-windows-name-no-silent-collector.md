# With short windows, a silent collector was never named

A lead from earlier work, which the developer of the core reproduced on real processes.

**How it shows.** With 1 s windows, a collector was named as `withholding` after 31 silent ones. With windows of 0.5, 0.33 and 0.25 s it was not named in over 30 s.

**Cause.** A window is scored at its cutoff, 10 s after its close, which explains the 31. But a request forgot all that was 30 windows before the last decided one.
With windows under 1 s that left fewer than the 20 that are needed, and from a third of a second down it left none, for any behaviour.

**Fix.** The 30 are counted from the last window that takes no more reports, by the rule that decides when a window is scored.

**Test.** `TestSuspectsAreNamedUnderShortWindows` named nobody before. In `quorvet demo` with windows of 0.25 s, three withholders and three flooders are now named, and nobody is when there are no liars.

**Cost.** A suspect stays listed for the same 30 scored windows whether or not anyone has asked, which is up to 10 s longer than before.
