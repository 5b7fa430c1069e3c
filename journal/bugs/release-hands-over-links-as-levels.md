# Links that were down went blind when the release handed them over

Suspected by the tester of the operator's tools, and reproduced by a developer.

**How it showed.** `link_up_eth0` and `net_ping_up` were 0, and alerted under 4fb5333. Once new collectors had replaced the old, or were upgraded with empty disks, those lines were blind until their repair.

**Cause.** The release gave such names no role, so it handed over a baseline, and did not say that they had worked. The heir takes no baseline of a link, and one that has never worked is blind.

**Fix.** A baseline of a link or a probe that has been at 1 says that it has worked. If it is alerting, it is failing.

**Test.** `TestALinkThatIsHandedOverAsALevelHasWorked`. On real processes, both lines were blind in 50 of 50 windows after either upgrade, and now alert in all.

**Cost.** None.
