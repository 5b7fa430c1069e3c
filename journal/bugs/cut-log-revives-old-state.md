# A Kafka log that is cut back brings back an old state

**Found by** the second tester of the feeds, on real processes. 0.5.0 has it too.

**How it showed.** The broker restarted from an older copy of its data, without the record of a link going down. The collectors logged the loss, and the line read healthy.

**Cause.** The states were forgotten, but the past was then read back, and its last state was believed. The test of a cut had removed the past too.

**Fix.** The partition gets a floor, below which no state is trusted. It is where the broker says that the logs part, or else the log's end. It is saved in `kafka.json`.

**Test.** `TestNoStateFromBeforeALogWasCutBackIsTrusted`.

**Cost.** The partition's lines are blind until their states come again, as the manual says. A cut beyond the offset of a collector that is off leaves no trace for it to see.
