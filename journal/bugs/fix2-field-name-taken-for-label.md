# A field's name was taken for a label

Found by a second tester of the fixes.

**How it showed.** `link_status_snr` was read as a link that had never been up, so its lines were blind for good.

**Cause.** The fix for labelled names took any word after `link_status` for a label.

**Fix.** A word that names a measurement is no label. [Nor is an unknown word](unknown-word-taken-for-label.md), since a later fix.

**Test.** `TestALabelAfterANameChangesNothing`.

**Cost.** None.
