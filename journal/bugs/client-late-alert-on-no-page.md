# A line that turned late between two pages was on none

Found by the tester of the clients.

**How it showed.** Late alerts are listed first, so such a line moved from ahead of the cursor to behind it.

**Cause.** A line's place followed its present state.

**Fix.** The cursor holds the count of late news at the first page. A line that turns late after that keeps its place among the undecided, and says `late` there. A replica that is behind that count catches up first.

**Test.** `TestALineThatTurnsLateBetweenTwoPagesIsOnOne`.

**Cost.** The cursor is no longer a number.
