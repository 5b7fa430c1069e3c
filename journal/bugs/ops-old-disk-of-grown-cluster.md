# One voter of five, on an old disk, decided published windows again

**Found by** the tester of the operator's tools.

**How it showed.** A cluster grew from one voter to five. The first came back on a copy of its early data, elected itself, and served other bytes for windows that had been published.

**Cause.** The guard took its quorum from the membership on the very disk that it suspected.

**Fix.** A disk under suspicion does not say who must answer for it (`core/growth.go`).

1. The latest membership is kept in `members.json`, outside the data, before the replica acts on it.
2. Polls carry the membership, as answers did, and whoever calls is polled back. A later list of voters starts the rounds again.
3. No quorum counts whose best log ends before the entry of that membership.
4. Unless a majority of unsuspected voters proves the membership, the guard waits 1 s for callers, and hears out newer aggregators in `cluster.json`.
5. A replica that runs, and hears of a later membership with more voters, passes a barrier. If it still lacks that membership it has forked: it sets its store aside, and the server starts again, so that no cache keeps a forked window.

One case has no fix. If the whole folder of a once sole voter goes back and nothing reaches it, its every input is that of a cluster of one that was restarted, and that cluster must serve. Rule 5 ends that fork at the first contact. `TestKnownIssueASoleVoterWhoseWholeFolderGoesBackRunsAlone` shows it.

**Test.** `TestASoleVotersOldDiskWaitsForTheNewerMembers`, `TestAForkGivesWayWhenANewerMemberReachesIt`, `TestADiskFromBeforeARestoreNeverRunsAlone`, and the scripted cases in `core/growth_test.go`.

**What failed on the way.** Waiting for all that `cluster.json` lists would stop a cluster that has shrunk, since that file is never updated. Only ids above every member's count, and not those that were revoked or were listed when the replica last served. Giving up a disk on the mere word of a later membership would destroy one that only lags, hence the barrier.

**Cost.** A start without a majority that stayed up takes 1 s longer. One small file is written at each change of members.
