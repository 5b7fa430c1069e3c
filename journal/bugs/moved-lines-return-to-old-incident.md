# Moved lines went back to the incident of their old place

**Found by** the second test of paging. Subscribers were moved off a dead node, and their new port died. The page named the old node. A single line got no ticket.

**Cause.** An incident took back any line that it had ever had.

**Fix.** It takes back only lines that are in its place. A recovering one follows a rename.

**Test.** `TestLinesThatWereMovedOutOfAnOutageFailInTheirNewPlace`.
