# A late list that outlasted the retention expired as it ended

**Found by** reading the code, and shown by a tester of the fixes after 0.5.0.

**How it showed.** With a dead committee, 1 s windows and a retention of 120, a follower missed 34 of 40 final lists.

**Cause.** Retention counted from the window, and spared its list only while that was open.

**Fix.** The new command that ends a list or an addendum notes how late that was, and expiry lags by as much.

**Test.** `TestAListOrAddendumIsKeptForTheRetentionAfterItEnds`.

**Cost.** Windows expire in order, so those after such a list are kept longer too.
