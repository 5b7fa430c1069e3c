# With every line blind, alerts said that reports were missing

Found by the tester of the manual. 0.5.0 has it too.

**How it showed.** Three collectors had no samples, and all reported that. `quorvet alerts` printed `incomplete because reports are missing`, which points at the network and not at the pollers.

**Cause.** A window in which every line is blind always has an incomplete list. The command gave one cause for every such list.

**Fix.** If no line was undecided, it says that every line is blind. The API's answer stays, since a decided window's may never change.

**Test.** `TestOnlyAListWithUndecidedLinesBlamesMissingReports`.

**Cost.** None.
