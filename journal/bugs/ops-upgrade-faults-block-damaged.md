# No data of 4fb5333 opened if any line was faulty

**Found by** the tester of the operator's tools.

**How it showed.** Every upgraded aggregator exited with "block 0 of the active faults: it is damaged". This was never released.

**Cause.** A block had gained a field under the same format number, and no fixture of that release existed.

**Fix.** Blocks have format 2, with the new field last, and format 1 is read. The field, `relapsed`, may differ between replicas just after an upgrade. Only the leader's proposals read it, so no record can differ.

**Test.** `TestEveryFixtureStillOpens/4fb5333.zip`. The release wrote that data folder, backup and log, with faults, incidents, silences and late lists. The log has every kind of command that the release proposes, except `Abandon` and `Resume`. Loading the data and replaying the log must give the same state, through 33 more windows, and the same chains.

**Cost.** None.
