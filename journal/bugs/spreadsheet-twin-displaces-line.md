# A name that a spreadsheet had changed took the real line's address

Found by the test of the inventory at 0.5.0.

**How it showed.** `4.91511E+11` and `301234` were added as lines, and the result did not say that the real ones were displaced. `#N/A` and a row that was cut short cleared addresses, a row of totals became a line, and the labels `Null` and `none` were dropped.

**Cause.** Any text was a name, and anything that looked absent removed a value.

**Fix.** What only a spreadsheet writes is refused by row. An exported row whose name no longer fits its stamp is a risk, as is a number without its first zeros. Invisible characters make no new name.
A short row leaves out its remaining columns. Every result names the lines that it displaces.

**Tests.** `TestANameThatASpreadsheetHasChangedMakesNoLine`, `TestWhatASpreadsheetMakesUpIsRefusedByRow`, `TestARowThatStopsShortRemovesNothing`, `TestALabelKeepsItsWordsAndItsLines`.

**Cost.** No new line can be named `Total`.
