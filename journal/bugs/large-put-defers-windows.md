# A large edit of addresses deferred windows, and took gigabytes

Found by [the third test at full size](../size-third-test.md). Its memory and its slowness were known issues, but not that windows waited.

**How it showed.** One put of 2,000,000 addresses, in no order, stopped three voters for 45 s. Three windows were deferred, the leader was deposed, and a voter took 1,700 MiB.
Beside storms and readers, puts of only 200,000 rows deferred six windows.

**Cause.** One command applies every row while windows wait. It rewrote a page of 64 lines for each row that was out of order, and walked maps and hash chains at random.
Each row was also held decoded four times over on the voter that took the request, and once on every other.

**Fix.** [Rows stay encoded, and are applied in order](../large-edits.md). The same put then deferred nothing, and took 719 MiB.

**Tests.** `TestALargeEditInAnyOrderRewritesNoPageForEachRow` (up to 2,916 bytes a row before), `TestLargeAndSmallEditsSettleOwnersAlike`.

**What is left.** The voter that takes the request still needed about 170 bytes a row, where the manual allows 120 a line. That was [fixed later](large-put-is-copied.md).
That test once seemed to pass, but read anything from 18 to 127 bytes. It now leaves out the client, and weighs the heap at fixed points.

**Cost.** An edit with several wrong rows may now name another of them.
