# One device's spelling stopped the sync

**Found by** a tester, as `conn5-netbox-one-spelling-stops-sync`. 0.7.0 has it too.

**How it showed.** A name lost its final dot in NetBox. No later pass added, retired or rewired any line. Another Unicode form or a lost first zero did the same.

**Cause.** The cluster refuses a whole edit that spells a line in a second way. The sync checked new names only by themselves.

**Fix.** It compares them with the inventory's names too (`topology.LineNames`), and skips and reports that object. `--accept-risks` still admits a number without its zeros.

**Test.** `TestANameThatIsSpeltAnewHoldsUpNothingElse`.

**Cost.** A pass keeps the lines' names, and indexes them if it has a new one. That was not timed. A place that is spelt in a second way still holds up the edit.
