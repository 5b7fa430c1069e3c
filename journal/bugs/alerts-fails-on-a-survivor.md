# `quorvet alerts` failed for a final list without a majority

**Found by** a tester of the fix that has a majority confirm growing lists. 0.5.0 does not have it.

**How it showed.** With two of three voters cut off, `quorvet alerts --window N` printed an incomplete list, and exited 1.

**Cause.** The list's open addendum now needs a majority, and its failure was the command's.

**Fix.** The command says that the addendum is not known, as it does of an open list.

**Test.** `TestAlertsShowsAnIncompleteListWithoutAMajority`.

**Cost.** None. It still waits about 11 s for silent voters first.
