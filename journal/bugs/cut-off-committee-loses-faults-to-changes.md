# A committee that was cut off lost its faults to changes that it missed

Found by the record check.

**How it showed.** Its backlog was refused after two moves, a move and an edit, a move and a restart, or edits over 90 windows. After a restore that undid an edit, JSON reporters were told for good to send the same report again.

**Cause.** A report names positions in one list of lines. Collectors made theirs again only from their newest list's first window, and never those from the disk. Aggregators understood a list only within one move, and took any higher epoch for one that they had yet to hear of.

**Fix.** One rule on each side. A collector whose report is refused as outdated puts it on its present list, by name; the spool keeps the old list for that. An aggregator takes a report on any later list that is in force, for the lines that the window had. An unknown epoch under a restore's floor is outdated.

Taking earlier lists across moves was rejected: the first report stands, so it would shut out the full one of a collector that has warmed up on its new lines.

**Test.** `TestACommitteeThatIsCutOffLosesNoFaultToChangesThatItMissed`, `TestAReportOnAnEpochThatARestoreUndidIsOutdated`.

**Cost.** One more file on a collector, written once for each list. A line that left the committee in a second missed change has no verdict from it between the two.
