# A page for late alerts said that no line was faulty

**Found by** the second test of paging. A committee reported 3 s late, and a dead port paged as "0 lines faulty and 16 without data".

**Cause.** The title counted the lines that were blind in the window's set, whatever its late list said.

**Fix.** A line with a late alert in the last minute counts as faulty.

**Test.** `TestLinesWhoseAlertsAllComeLateAreFaultyInTheTitle`.
