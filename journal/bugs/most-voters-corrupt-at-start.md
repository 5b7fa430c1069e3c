# Most voters that meet a corrupt block at their start need a restore

**Found by** a tester, on real processes. It is open.

**How it showed.** Three voters were stopped, and two had one byte of a table flipped. In three of ten trials the cluster then asked for a restore. It gave no wrong answer.

**Cause.** A voter that cannot open its store sets all of it aside, and counts as empty.

**Not fixed.** The sound voter may lack windows that only the others had, so it must not go on alone. A fix would need a damaged store to prove where its log ends. None was tried.

**Test.** `TestKnownIssueMostVotersThatMeetACorruptBlockAtTheirStartNeedARestore`, which damages their manifests.
