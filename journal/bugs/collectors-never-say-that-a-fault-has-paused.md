# Collectors did not say that a bounced line works

**Found by** the tester of the fixes of states, on real processes.

**How it showed.** Finished work that had bounced its lines paged just as before its fix, with one poll in each window.

**Cause.** The answer was worked out after a window was sealed and before it was learnt, so from the series of the window before. Their samples then looked overdue. The notifier's tests gave the answer themselves.

**Fix.** The window is learnt first, if a blind line has an open fault. Work that ends in its silence's last minute may still page, as collectors are asked only that often. No fix was tried for that: to wait for the answer would delay real pages.

**Test.** `TestACollectorSaysThatABouncedLineWorksInEachWindowThatItIsBlind`, `TestKnownIssueWorkThatBouncedItsLinesPagesIfItEndsInItsLastMinute`.

**Cost.** Such a collector learns its window just after its report, and not when it is idle.
