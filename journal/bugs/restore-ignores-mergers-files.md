# A restore undid revocations that a merger still had

Found by the tester of the operator's tools.

**How it showed.** With all voters' folders lost, a revoked token worked again, although a merger's `revoked.json` named it.

**Cause.** Only replicas offered their files, and only they were asked.

**Fix.** Every aggregator offers its files whenever the cluster may lack their entries. A restored cluster asks its mergers too before it resumes.

**Test.** `TestARevocationThatOnlyAMergerHasOutlivesARestore`.

**Cost.** A merger sends its files to each replica once at its start. A silent merger delays a restore by 2 s.
