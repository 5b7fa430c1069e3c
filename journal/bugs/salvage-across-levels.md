# The salvage failed if corrupt blocks lay in different levels

**Found by** a tester of the fixes, while [another repair](corrupt-history-stops-backups.md) was undone. **It is partly fixed.**

**How it showed.** Two voters had a corrupt first block in a newer table, and the third one in an older table. Every item was intact somewhere, yet no whole copy could be put together. Nothing was deleted.

**Cause.** A read in Pebble begins with a block of every level that its range reaches. The salvage always asked for the rest of a stream, so the newer block failed every read of the older items.

**Fix.** A range in which all replicas fail is halved, down to one item. That leaves the newer table out. It only reads, and peers are asked as before.

**Test.** `TestCorruptBlocksInDifferentLevelsAreRepaired`. In one run on real processes with such damage, one voter's salvage failed before the fix, though the cluster was still repaired. None failed after it.

**Still open.** A table that records an expiry reaches back to the oldest item, so no range leaves it out: `TestKnownIssueACorruptBlockInATableWithAnExpiryHidesOlderItems`.
Pebble's source shows that a read of one key seeks in that table too. Every voter must be damaged at once, which is beyond the promises.

**What was tried.** Each block recorded the range of its items as a Pebble block property, and a scan skipped the blocks outside its own. Both voters in that test could then read the item, and the cluster was repaired.
It was not kept. It changes what every table stores and how all history is read, helps only in tables written afterwards, and was never run on real processes or with older builds.

**Cost.** A salvage that cannot succeed asks each peer about 30 more times before it gives up.
