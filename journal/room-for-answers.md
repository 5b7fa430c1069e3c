# Room for answers

**Problem.** Nothing bounded the memory of answers that were made and not yet sent. [Forty downloads](bugs/downloads-exhaust-memory.md) took 1.6 GiB.

| option | why not, or what it gives |
| --- | --- |
| Keep the report's turn until it is sent | One slow reader would keep everybody from every report. |
| Wait for room before making the answer | Its size is not known until then, so small answers would wait behind large ones. |
| Spool to disk | Forty reports are about 4 GB, on the disk whose stalls depose a leader. |
| Hold one part of a window, and render it again if the cache has dropped it | Two slow readers of different storms would render each whole storm for every part. |
| **Make it, and if it does not fit, drop it, queue, and make it again** | A waiting request holds nothing. The price is a second rendering, only when the room is full. |

These were weighed by reasoning. Only the last was built.

A report is compressed within its turn, so its count is garbage before the first byte is sent. A window's list needs no room while the cache holds it, so live readers never wait for slow ones.
One name may take half of the room.

A large change cannot queue. With HTTP/2, its unread body would fill the connection's window, and stop the upload that it waits for. So it gets 503.

**Not covered.** What one large edit takes while it is planned and applied, and how much of the processor one token's small requests can take.
