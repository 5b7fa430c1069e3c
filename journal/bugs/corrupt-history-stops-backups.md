# A block of history that is corrupt on every voter stops backups

**Found by** the developer of the log, as the rest of [another bug](corrupt-history-stops-incidents.md). **It is open.** A fix was built, and undone since it destroyed data.

**How it shows.** Every backup fails, and an emptied voter is never filled. A cluster of one voter needs only one bad block.

**Cause.** Every copy must be whole. Streams have gaps, so an item that was left out would read as one that never was.

**The attempt** (commit ea22305). A salvage that got no further asked every member how far it could not read, and gave up the least of those stretches.
Each stream's bounds listed them, so they reached every copy and backup. A read that met one answered 410. Nothing was given up while a member was down, after an error of the disk, or if a start needed it.
On real processes, with one and with three voters, a block of 257 windows was overwritten everywhere. Backups then passed, an emptied voter was filled, and the other windows kept their bytes.

**Why it was undone.** A tester of the fixes broke it in three ways.

| find | cause |
| --- | --- |
| One flipped bit deleted 769 intact windows, and 323 where no window was corrupt on all voters. | A seek in Pebble loads the first block at or after its key in every level. So a corrupt block of a newer table fails every seek before it, with the same error. We had taken that error for the block's extent. Our tests compacted each store into one level first. |
| Once the last block of late lists was given up, no new window got one. | Each list looks back for the one before, and so does a leader. We had checked only what a start reads. |
| A lost block of events refused the readable ones before it, and gave no way on. | Every listing would need to go round a loss. |

The old bug deletes nothing. Another attempt should not either: it could leave the stores alone, and write only a backup that names what it lacks. It must read item by item, and test with several levels.

**What that also shows.** The present salvage reads by the same seeks. So it can fail on voters whose corrupt blocks differ, if those lie in different levels. It then changes nothing. [That is partly fixed](salvage-across-levels.md).

**Test.** `TestKnownIssueABlockThatIsCorruptOnEveryVoterStopsBackups`.
