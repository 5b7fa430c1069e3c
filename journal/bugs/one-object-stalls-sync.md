# One object kept a sync from adding any line

Found by the test of the fixes to the inventory.

**How it showed.** With a device named `4.91511E+11` or `Total` in NetBox, no pass added, moved or retired anything. With `#N/A` in a custom field, that device's address was no longer synced. 0.5.0 synced both.

**Cause.** The [checks for what spreadsheets make up](spreadsheet-twin-displaces-line.md) refuse a whole edit, or a whole row.

**Fix.** The sync reports and skips an object with such a name, unless its line exists. It leaves a place, limit or label alone if the field holds such an error.

**Test.** `TestWhatASpreadsheetLeftInNetBoxHoldsUpNothingElse`.
