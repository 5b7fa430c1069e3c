# Owners that lost only the leader blinded their committee

**Found by** `audit simulate`, seed 1070002.

**How it showed.** With seven aggregators, a committee's three owners were cut off from the leader at a close. Both sides still reached most voters. The committee's lines were blind in that set.

**Cause.** An owner [holds back its acknowledgements](cut-off-owners-blind-a-committee.md) only if it has also lost most voters, since otherwise an election will soon give it a leader. Here none would.

**Fix.** A heartbeat names the leader that its sender is in touch with. An owner also holds back if a voter names one that it cannot reach.

**Test.** `TestASetHasACommitteeWhoseOwnersLoseOnlyTheLeader`.

**Why not whenever there is no leader.** Any election of over a second would then make the whole fleet dial further aggregators.

**Cost.** One number in each heartbeat.
