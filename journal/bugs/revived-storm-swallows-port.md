# A port that died just after scattered faults had revived a storm paged nobody

**Found by** a tester of the fixes.

**How it showed.** A node of 800 lines was recovering. 25 scattered lines failed, and a window later a port of 20. All joined the node's old incident, with no page.

**Cause.** The spread of the returning lines was tested only in the first window. After that the storm took any of its lines, for as long as their number kept its pace.

**Fix.** Each window's new lines are tested, until a quarter of the storm is back (`checkReturns`). If they are not spread over it, the storm is not coming back in that window, and they are grouped as new faults.

**Test.** `TestAPortThatDiesJustAfterScatteredFaultsIsNoStormsRelapse` was the known issue's, and has three more cases. On real processes the port now pages, and a true return over 15 windows still does not.

| a port of 12 to 20 lines dies 1 to 3 windows after scattered faults; 320 draws a row | missed before | after |
| --- | --- | --- |
| Polls 1 or 3 windows apart | 221 | 0 |
| Polls 6 or 30 windows apart | 75 | 16 |

[A later fix](slow-port-joins-recovering-node.md) brought the 16 down to 7. No draw that had paged was missed.

**What failed on the way.** Testing only windows with 5 or 10 new lines, to spare small storms, missed more ports and saved no page.

One or two lines a window cannot be told from a draw. The storm keeps those, [until its return stalls](dead-port-in-stalled-return.md).

**Cost.** A true return can fail the test by chance. On fresh seeds, 12 of 2,200 small storms came back as several incidents, where 10 did. A storm's lines are gone through in up to 11 more windows of a slow return. That was not timed.
