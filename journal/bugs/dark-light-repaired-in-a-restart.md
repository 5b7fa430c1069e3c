# A dark light that is repaired as its committee restarts alerts or stays blind

**Found by** the tester of the fixes of verdicts, on clusters. The build from before those fixes has it too.

**How it showed.** Lines had only ever been down, at 0 dBm, and came up at -20 dBm while all three collectors restarted. In some runs `tx_power_dbm` then alerted to the end, and after an upgrade from 0.5.0 the receivers stayed blind. With lost disks the first always alerted. Repairs 70 polls later read healthy, as did three runs on 0.5.0 alone.

**Cause.** Not traced. The new level seems to be checked against what was stored of the dark one.

**Fix.** None was tried, for lack of time. It is **open**.

**Test.** `TestKnownIssueADarkLightThatIsRepairedAsItsCollectorsReturnIsNotHealthy`, which shows the blind line after a lost disk.
