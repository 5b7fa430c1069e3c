# Applying an export said that its stamp became a label

Found by the test of the fixes to the inventory.

**How it showed.** `apply --lines` noted that `export_stamp` is taken as a label, which it is not.

**Cause.** The note did not know the two new columns, `export_stamp` and `address_since`.

**Fix.** It leaves them out.

**Test.** `TestColumnsThatAreNotReadAreNamed`.
