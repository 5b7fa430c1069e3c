# The disk rule missed corruption that was repaired

**Found by** the tester of the connectors' specifications.

**How it showed.** A store that was corrupt at a start was rebuilt, and `QuorvetDiskDamaged` never fired.

**Cause.** The rule needed a scrape to see a gauge that is 1 for under a second, or never.

**Fix.** `quorvet_disk_rebuilds_total` counts the repairs. The rule fires for an hour after it rises, or after a start with a repair.

**Tests.** The last case of deploy/prometheus/rules_test.yml.
