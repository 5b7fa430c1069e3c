# `degraded_lines` left out blind lines (K42)

**Found by** the project's own audit and notes.

**How it showed.** It was the larger of two counts: the lines that lack a third of their verdicts, and the blind ones. So it missed lines that were in only one of those.

**Cause.** The leader had only the two totals.

**Fix.** A view lists the contested lines that its count leaves out. The figure is now exactly the lines that are blind or lack a third, which the shipped rule needs when it takes the blind ones away. The manual says so.

**The release's meaning.** Its manual said only "a third or more of its verdicts are missing", but its code counted the blind lines too when they were more, and its alert rule took them away.
The manual's words alone would make that difference negative. The old figure made it too small. So the new meaning stays, and the changelog gives the step.
A tester's checker that expects the old figure disagrees. With the union in its place, it agreed on all 472 windows of two runs.

**Tests.** `TestDegradedLinesAreTheBlindOnesAndThoseThatLackAThird`.

**Cost.** One more list in each view, which is nearly always empty.
