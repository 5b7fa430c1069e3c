# Two stray quotes swallowed the rows between them

Found by the test of the inventory at 0.5.0.

**How it showed.** The put succeeded, and those rows became part of one label.

**Cause.** That is valid CSV.

**Fix.** A quoted value is refused if a further line of it has enough delimiters to reach its own column. This holds for every file that Quorvet reads as a table.

**Tests.** `TestTwoStrayQuotesSwallowNoRow`. `TestALabelKeepsItsWordsAndItsLines` has a postal address that still reads.

**Cost.** A real value of several lines is refused too if it has that many delimiters. The message says to put it on one line.
