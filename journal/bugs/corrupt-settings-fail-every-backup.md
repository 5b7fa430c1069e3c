# A corrupt block of the settings on every voter failed every backup (K6)

**Found by** reading the manual.

**How it showed.** With the same block bad on every voter, or on the only one, no backup could be made. So all history since the last one was lost.

**Cause.** Only the facts and the active faults could be written again from memory. A block also holds its neighbours, such as the outbox and the order of commands, which the machine does not keep.

**Fix.** Each replica mirrors in memory every key that is neither held nor spared, by the same noting of writes that a patch uses. A new kind of key is covered with no further code.

**Test.** `TestMirroredKeysThatAreCorruptOnEveryVoterAreBackedUpAndRepaired` fails without it. `TestEveryKeyThatIsNotMirroredIsHeldOrCanBeSpared`.

**Cost.** Memory for those keys, which include a large change's pieces while it is sent. A start copies at most 64 MiB. A voter that restarts after the damage has no copy.
