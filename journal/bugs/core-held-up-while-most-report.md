# Silent collectors held up windows although most reported

**Found by** the tester of the core.

**How it showed.** With 61 of 121 collectors reporting, and only one committee whole, each window took 10.1 s.

**Cause.** The last call went by the share of committees with a view.

**Fix.** [An owner says when its rush is over](../turnout.md). That window now takes about 0.5 s.

**Tests.** `TestADeadSiteHoldsNoWindowWhateverItsSize`, which fails when owners do not say so.

**Cost.** One small note from each owner.
