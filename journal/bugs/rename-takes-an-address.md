# A renamed or returning line took an address from others

Found by the test of the fixes to the inventory.

**How it showed.** Two lines shared an address. One was renamed in NetBox, or left its list for one pass. It then read healthy on answers that may have been the other's, which was no longer probed. A displaced line took its address back in the same way. 0.5.0 does it too.

**Cause.** The line's new id was given the address anew, and the latest claim wins.

**Fix.** The new id carries on the old one's claim, unless it gets another address. A line that was its address's only owner when it was retired still makes a fresh claim, if its put names the address. So does one that shared it when 0.5.0 retired it, since that kept no mark of sharing.

**Test.** `TestNoRenameOrReturnChangesWhoOwnsAnAddress`.
