# A crash lost the end of a large write

**Found by** [the test of synced writes](../syncs-fixes-tested.md).

**How it showed.** A write of 315,000 samples ended with a fault, and was confirmed. After a kill a second later, nothing alerted. With half as many, the line did.

**Cause.** At most 262,144 samples wait for the disk, and the log was woken only at a write's end.

**Fix.** It is also woken once 32,768 wait.

**Test.** `TestAllOfAVeryLargeWriteIsLogged`.
