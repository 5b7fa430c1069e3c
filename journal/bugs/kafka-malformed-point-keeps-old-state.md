# A malformed point in Kafka left the state before it standing

Known as K15, from [the work on states](../states-and-dropped-samples.md).

**How it showed.** A link's "down" with an empty tag, a stray space or broken JSON was passed over, and its line read healthy for good. A bad value or time already made it blind.

**Cause.** Only a point whose series could be named marked anything.

**Fix.** What is left is searched for the labels that name lines. Their states are unknown until they come again, unless the point's fields are plainly of other metrics. That holds in the present, the backlog and the past. To doubt the whole node would let one odd point blind all its lines.

**Tests.** `TestAMalformedRecordLeavesItsLinesStateUnknown`, `TestAGarbledRecordStillNamesItsLines`.

**Cost.** Broken JSON or protobuf blinds each line that it names and that has such a state, even if it had only counters. Well-formed records take no new work.

**Still open.** A record that has lost its line's name too marks nothing: `TestKnownIssueAChangeThatHasLostItsLinesNameIsUnseen`.
