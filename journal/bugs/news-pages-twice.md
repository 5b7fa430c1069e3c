# News of an acknowledged incident could page twice

**Found by** a tester of the paging fixes.

**How it showed.** `TestARestoreNeitherEndsALaterPageTooSoonNorUsesItsNumberAgain` failed 13 of 150 runs. It was not seen on the real programs, but 0.5.0 reads in the same way.

**Cause.** The notifier read an incident, and then its history. News between the two began a page under the old count of pages, which the next look replaced.

**Fix.** News that only the history shows waits for the next look, which follows at once.

**Test.** `TestNewsThatComesWhileTheNotifierReadsPagesOnce`.

**Cost.** None.
