# A block of history that was corrupt on every voter stopped incidents for good

**Found by** reading the code. A cluster of one voter needs only one bad block.

**How it showed.** On real processes, three voters had the same block of recent windows flipped. Windows went on, but a new fault opened no incident.

**Cause.** A new leader reads the last 1,080 windows before it tracks any. That read failed, and was tried again for ever.
Expiry had a worse form of the mistake. It reads old events and windows while a command is applied, so every voter would have set its store aside at once.

**Fix.** The leader waits 5 s, in which it hands over if any voter is sound. It then goes on without what it cannot read, as it does without the windows that a restore lost.
A corrupt block ends the trimming, and no longer the command. That also keeps one voter from giving up its disk before the others can spare it.

**Test.** `TestIncidentsGoOnWithoutHistoryThatNoVoterCanRead`, `TestCorruptHistoryThatIsDueToExpireStopsNoCommand` and `TestTidyingThatMeetsACorruptBlockCostsNoDisk`. The run on real processes now opens its incident.

**Still open.** No whole copy is left, so a backup fails, and an emptied voter is never filled: `TestKnownIssueABlockThatIsCorruptOnEveryVoterStopsBackups`. Most voters have then lost data, which is beyond the promises.
Dropping the unreadable items was rejected. A missing list of undecided lines reads as an empty one, which is a wrong answer. It would need a mark for lost items in the store, in backups and in every reader. [That was built later, and undone](corrupt-history-stops-backups.md).

**Cost.** Until a damaged leader has tracked enough new windows, it knows less of which alerts are usual.
