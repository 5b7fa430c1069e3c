# Held changes of a state in a label lost their order

**Found by** [the test of synced writes](../syncs-fixes-tested.md).

**How it showed.** A guessed time was 10 minutes behind. A link whose state is a label went down, up and down. It read healthy once the time was known.

**Cause.** Each word was held as its own series, so the second fall passed for a repeat. The series were also taken in no order.

**Fix.** A state in a label is never taken for a repeat, and series are taken by their stamps.

**Test.** `TestHeldChangesKeepTheirOrderAndOutlastARepeatedWrite`.

**Cost.** A row in `data/states` for each early sample of such a state, until the next save.
