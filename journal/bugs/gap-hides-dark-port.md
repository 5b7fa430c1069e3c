# A short gap kept a dark port from paging at once

**Found by** a reader of the code.

**How it showed.** A port was blind for a window, seen for one, and then dark. It opened no incident.

**Cause.** A line counted as newly blind only after two seen windows in a row.

**Fix.** The second may be any of the five before.

**Test.** `TestAPortThatGoesDarkJustAfterAGapPagesAtOnce`.

**Cost.** None.
