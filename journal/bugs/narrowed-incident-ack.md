# An incident that had narrowed could not be acknowledged

**Found by** a tester of paging, with a real Alertmanager.

**How it showed.** After it narrowed from a region to a node, `ack` was refused until some other event came. A later doubling then fired a page that no `ack` ended.

**Cause.** Any change of level was news, but only a wider one made an event.

**Fix.** Only a wider place is news, both in the log and in `Renewed`.

**Test.** `TestAnIncidentThatHasNarrowedStaysAcknowledged`.

**Cost.** A new kind of command.
