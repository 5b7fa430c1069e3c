# `degraded_lines` left out blind lines (K42)

**Found by** the project's own audit and notes.

**How it showed.** It was the larger of two counts: the lines that lack a third of their verdicts, and the blind ones. So it missed lines that were in only one of those.

**Cause.** The leader had only the two totals.

**Fix.** A view lists the contested lines that its count leaves out. The figure is now exactly the lines that are blind or lack a third, which the shipped rule needs when it takes the blind ones away. The manual says so.

**Tests.** `TestDegradedLinesAreTheBlindOnesAndThoseThatLackAThird`.

**Cost.** One more list in each view, which is nearly always empty.
