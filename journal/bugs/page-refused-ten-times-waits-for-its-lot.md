# A page that is refused ten times waits for its lot

This is open. **Found by** the tester of [the fix for one refusal](page-refused-post-waits-for-its-lot.md).

**How it showed.** Among 4,000 pages, a proxy answered 400 for 15 s. The slowest new page rang after 62 and 74 s, where ffb12e4d took 45.

**Cause.** After ten refusals in a row an alert is taken for invalid, so that such alerts cannot fill every round. It is then sent only with its lot.

**A fix to try.** Send such alerts again with a growing pause, in a batch of their own.

**Test.** `TestKnownIssueAPageThatIsRefusedTenTimesInACrowdWaitsForItsLot`.
