# After a power cut, an alerting fault was learnt as normal

Found by the tester of the collector.

**How it showed.** The collectors were killed 16 windows after a save. They came back, and the line read as healthy at 8 dB down.

**Cause.** The time since the save counted as a silence of the line, [after which a near level was adopted](edge-fault-after-gap-reads-healthy.md).

**Fix.** At first the collector marked such lines as departed after a start. Under [the rules for baselines](../detection-baseline-rules.md) no silence adopts a level, and that mark is gone.

**Test.** `TestAFaultThatBeganAfterTheLastSaveIsFoundAgain`, and `TestAFaultIsNotTakenForDriftSinceTheLastSave` on a collector.

**Cost.** None.
