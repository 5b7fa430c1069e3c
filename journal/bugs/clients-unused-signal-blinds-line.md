# An unused band blinded a healthy line

Found by a second tester of the clients and connectors.

**How it showed.** Lines that answered their probes were blind for good, since one margin was always 0.

**Cause.** A signal that had only read 0 was taken to show a dead line.

**Fix.** It does so only if the line neither answers nor has another signal. A receiver with no light is taken for unused only if the line answers.

**Test.** `TestAnUnusedSignalBlindsOnlyALineWithNoSignOfLife`.

**Cost.** A band that was dead when the line was added looks unused.
