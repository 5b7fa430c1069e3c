# A disk's room was counted in the wrong unit

This is H9. **Found by** a tester, by reading.

**How it showed.** It was not seen. Where a file system likes transfers that are larger than its blocks, the free room seemed as many times larger, so an archive would eat its reserve.

**Cause.** The counts of blocks were multiplied by `Bsize`, and not by `Frsize`.

**Fix.** `Frsize`.

**Test.** `TestRoomIsCountedInBlocksAndNotInTransfers`.

**Cost.** None.
