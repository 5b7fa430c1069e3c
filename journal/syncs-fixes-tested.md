# The test of synced writes and held changes

Commit 88591643 was tested on real processes, beside a build from before it. It had caused four bugs, which are fixed:

- [A poller of single samples fell behind](bugs/single-samples-wait-for-syncs.md).
- [A crash lost the end of a large write](bugs/large-write-not-logged.md).
- [Held states in labels lost their order](bugs/held-label-states-lose-order.md).
- [A repeated write dropped a held change](bugs/repeat-drops-held-change.md).

**What held.** A fault that came by Influx or OTLP outlasted a power cut, which lost it before. A frozen disk held up a write for 0.5 s, and a full one not at all. Held changes outlasted a second kill.

**Changed tests.** The test of a change that is early gave six windows to settle, where the one that it replaced gave two. It gives two again. The others are as strict as before.

**Not tried.** Remote write and Kafka. A fast device with its state in a label, whose clock is set during the outage: by the code, its new word does not replace the held one.
