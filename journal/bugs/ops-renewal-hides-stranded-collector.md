# A renewal hid that a collector knew only removed aggregators

**Found by** the tester of the fixes.

**How it showed.** After a `renew`, removing the last aggregator that a collector's `cluster.json` named asked for no copy. The collector never linked again once it lost its data.

**Cause.** `renew` rewrote the operator's copy of that file, but asked only for the key and certificate to be copied. The removal takes that copy for what the machine has.

**Fix.** `renew` keeps the file. If it is missing, damaged, or names no present aggregator, `renew` writes it and asks for a copy.
Without that exception, a folder that an earlier release left stranded would no longer be mended by a renewal.

**Test.** `TestARenewalDoesNotHideThatACollectorKnowsOnlyRemovedAggregators` and `TestARenewalRewritesOnlyTheAddressesThatLeadNowhere`.
On real processes the removal now asks for the copy, and the emptied collector links.

**Cost.** None. A file that an earlier build's renewal has rewritten cannot be told from one that was copied.
