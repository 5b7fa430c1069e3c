# A restore gave out numbers again

Found by reading the code, and then shown by the test.

**How it showed.** Epoch 2 was made twice, with different lines. A page from after the backup was ended during its fault, and its number used again.

**Cause.** The restore advanced a hand-kept list of three counters.

**Fix.** [One floor](../what-a-restore-keeps.md) under every counter. An unconfirmed incident's pages are not ended as strays.

**Test.** `TestNoNumberIsGivenOutTwiceWhateverIsRestored`, `TestARestoreNeitherEndsALaterPageTooSoonNorUsesItsNumberAgain`.

**Cost.** Epochs outgrow 32 bits, so a page of lines with an edit in it takes 8 more bytes a line.
