# One lost block failed the reads around it

Found by the tester of the operator's tools.

**How it showed.** After the restore of a backup with a gap, `history` and `activity` failed as a whole, new windows' late lists answered 410, and `verify` missed a last list.

**Cause.** Each read had to go round gaps by itself, and these did not. An empty late list takes its digest from the list before.

**Fix.** `keptItems` goes round them, and a history shows a gap as blind. The restore recovers the last lost digest from the list that followed it.

**Test.** `TestAGapCostsNoReadOfWhatIsAroundIt`. The test store now fails at a gap as the real one does.

**Cost.** An empty list just after a gap cannot know that it waited for a lost one, and may read `published`.
