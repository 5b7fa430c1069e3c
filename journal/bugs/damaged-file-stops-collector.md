# A damaged side file stopped a collector

**Found by** a reviewer, in what the project's own documents admitted.

**How it showed.** A collector would not start until somebody removed a damaged `doubts.json`, `memo.json`, `kafka.json`, `distrust.json` or `cluster-config.yaml`.

**Cause.** Damage was not told from a later release's format.

**Fix.** It keeps a copy and goes on, as it would after the removal. With a damaged `kafka.json`, states are unknown until they are read back.

**Test.** `TestADamagedFileStopsNoCollectorAndEndsNoFault`.

**Cost.** Without `distrust.json` it trusts a removed aggregator until another answers, as after a lost disk.
