# A line on which its collectors were split was blind while one of them moved

**Found by** `audit simulate`, seed 1073092, once in 159 simulated hours.

**How it showed.** A committee's first owner had come back a second before the close. Four of nine collectors saw a clear fault on one line, and five did not. The set came after 85 ms, and named the line undecided and blind. Its late list was empty and complete, which was right.

**Cause.** By reading, and not traced: one collector still reported to the second owner. The leader fetches split reports for a set only if a third of the committee, or most of its lines, depend on them.

**Fix.** [The leader fetches the reports that it already knows of](../window-waits.md#a-line-that-hangs-on-one-report-at-another-owner).

**Test.** `TestALineThatHangsOnOneReportAtAnotherOwnerIsJudged`.

**Cost.** A liar, by its choice of owner, can make a set with such a line wait for a round trip.
