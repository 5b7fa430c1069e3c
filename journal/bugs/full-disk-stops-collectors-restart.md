# A collector cannot restart on a full disk

**Found by** the tester of the feeds' fixes, on real processes. 0.5.0 has it too.

**How it showed.** Collectors went on testing when their disks filled. Once restarted they exited, and all lines were blind.

**Cause.** Each start wrote `data/address` again, and stopped if it could not.

**Fix.** The file is written only if the address has changed.

**Test.** `TestListeningAgainNeedsNoRoomOnTheDisk`.
