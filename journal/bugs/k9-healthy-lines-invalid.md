# Five kinds of healthy line gave too many small p-values (K9)

Found by the project's own trials.

**How it showed.** `crc-15-minutes`, `any-kind`, `octets-cache-10s`, `cable` and `queue` were invalid in `audit/trial --seed 123`.

**Cause.** Counters that restart were taken for gauges, one wrong rate counted by itself, and a level jumped to the last of three spikes.

**Fix.** See [counts and counters](../detection-counts-and-counters.md) and [spells](../detection-spells-and-tails.md). With seed 1, 4fb5333 has 12,073 healthy windows at 1e-9, in nine invalid stories. There are now none.

**Test.** `TestNoStoryGivesTooManySmallPValues`, with the tag `integration`.

**Cost.** `any-kind` alerts in 80% of its faults' windows, not 84%.
