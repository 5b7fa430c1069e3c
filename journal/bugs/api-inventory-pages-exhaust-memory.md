# Pages of the inventory took a voter far past its memory, if lines had long labels

Case: `api-inventory-pages-exhaust-memory`. A tester found it during this round, and 0.7.0 has it.

**How it showed.** Twenty readers each asked for 10,000 lines with 4 kB of labels. The voter went from 213 to 941 MiB.

**Cause.** A page was bounded by its lines and not by its bytes. It was encoded before it asked for room, by all requests at once.

**Fix.** A page ends once its labels have 1 MiB, and is encoded within its turn. A page of silences ends likewise, by its reasons.

**Test.** `TestAPageOfLinesWithLongLabelsIsShort`.

**Cost.** Such lists take more requests, and the pages of a small inventory now take turns too.
[Pages of events](long-events-and-silences.md) followed. Those of incidents are still bounded only by their items, whose notes may have 4 kB each.
