# A restore on a folder that was installed afresh chose removed voters, and old addresses

**Found by** the testers of the operator's tools.

**How it showed.** Two of five voters were removed after the backup, and the other three were installed again from the operator's folder. The restore waited for the two, and took them back when they started.
In another run the cluster had moved since the backup, and the restore waited at the old addresses.

**Cause.** `revoked.json` and `members.json` had gone with the disks. The restore did not use what the operator's folder knew.

**Fix.** A removal also writes `ca.pem` in the aggregators' folders that the operator has, and a restore revokes those that it lists. Without a `members.json`, the addresses come from `cluster.json`.

**Test.** `TestARestoreOnFoldersThatWereInstalledAfreshChoosesNoRemovedVoter` and `TestARestoreKeepsTheAddressesThatTheClusterMovedTo`. Both runs on real processes now resume with the right voters.

**Cost.** A voter that an earlier release's restore took back is left out by the next restore, unless its line is deleted from `ca.pem`.
