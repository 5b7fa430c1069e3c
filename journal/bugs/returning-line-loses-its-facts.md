# A line that was out of NetBox's list for one pass lost its address, place and labels

Found by the test of the inventory at 0.5.0.

**How it showed.** It came back with only what the sync itself set.

**Cause.** Retiring dropped the labels, and a put of a retired line began from an empty row.

**Fix.** A retired row keeps its labels. A returning line gets whatever its put leaves out. Its address keeps its date, so a line that was given it meanwhile stays the owner.

**Tests.** `TestARetiredLineReturnsAsItWasButTakesNoAddressFromAnother`.

**Cost.** Retired lines' labels stay in memory. Encoded edits have two more flags, from command level 8.
