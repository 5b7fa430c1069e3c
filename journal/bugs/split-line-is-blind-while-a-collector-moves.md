# A line on which its collectors were split was blind while one of them moved

**Found by** `audit simulate`, seed 1073092, once in 159 simulated hours.

**How it showed.** A committee's first owner had come back a second before the close. Four of nine collectors saw a clear fault on one line, and five did not. The set came after 85 ms, and named the line undecided and blind. Its late list was empty and complete, which was right.

**Cause.** By reading, and not traced: one collector still reported to the second owner. The leader fetches split reports for a set only if a third of the committee, or most of its lines, depend on them.

**Fix.** None, and none was tried. To fetch for any undecided line would let a liar, by its choice of owner, make any set with such a line wait for a round trip. `TestKnownIssueALineThatHangsOnOneReportAtAnotherOwnerIsBlind` shows the same picture.

**Cost.** None. A clear fault in that place becomes a late alert.
