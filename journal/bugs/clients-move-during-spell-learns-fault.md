# A rise that was being waited out was lost in a move

Found by a second tester of the clients and connectors.

**How it showed.** A delay rose from 30 ms to 54 for good. The line moved while that could still be a download, and its heirs learnt 54.

**Cause.** The line read as healthy meanwhile, so the cluster had no reason to hand its baseline over.

**Fix.** Once such a rise has lasted 40 s, the line is blind until it alerts or falls. A rise that is steady to within 4% does not wait at all.

**Test.** `TestARiseThatOutlastsMostSpellsIsBlindUntilItAlerts`, `TestARiseAsSteadyAsANewRouteIsNoSpell`.

**Cost.** A healthy line is blind in the later part of a long download. A small cluster, which alerts on weaker p-values, finds such a rise later.
