# With long windows, no rule warned that a collector cannot save

**Found by** the tester of the clients.

**How it showed.** With windows of 30 s, `QuorvetCollectorCannotSave` was pending after each failed save, and never fired.

**Cause.** The rule needed failures under 10 minutes apart, and a collector saves every 30 windows.

**Fix.** The gauge `quorvet_collector_save_failing` says whether the last save failed, and the rule reads that.

**Tests.** The second case of deploy/prometheus/rules_test.yml, where saves fail 15 minutes apart.
