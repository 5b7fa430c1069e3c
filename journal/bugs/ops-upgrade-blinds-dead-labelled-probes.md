# An upgrade blinded dead lines whose probe or link had a label

Found by a third tester of the operator's tools.

**How it showed.** `probe_success_v6` was 0, and alerted under 4fb5333. After the upgrade the line was blind.

**Cause.** The release gave such names no role, so it did not save whether they had ever worked. One that never has is blind.

**Fix.** A series whose metric gains a role has worked if its baseline says so, as already held for format 2 (`takeRole`). That runs at a load, and when a feed shows that a word is a label.

**Test.** `TestADeadLineKeepsAlertingWhenItsMetricGainsARole`.

**Cost.** None.
