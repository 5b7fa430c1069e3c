# A standby poller raised the warning of lost samples

**Found by** the tester of the clients.

**How it showed.** With two pollers, `QuorvetCollectorLosingSamples` fired for good.

**Cause.** The rule's list of harmless outcomes lacked `standby`.

**Fix.** It has it now.

**Tests.** The first case of deploy/prometheus/rules_test.yml has a standby poller.
