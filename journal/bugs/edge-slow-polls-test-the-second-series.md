# At polls over 150 s apart, a second series took over from the first

The tester of the collector found it. A fault in the first series read as healthy, and one in the second alerted.

**Cause.** A series that had been heard once was taken to be overdue after 150 s, which was before its second poll.

**Fix.** Until a series has shown how often it comes, another takes over only after coming twice without it.

**Test.** `TestASecondSeriesDoesNotTakeOverBetweenSlowPolls` fails without the fix. Its first draft gave the fault five polls, too few to alert with or without the fix. It now gives twenty.

**Cost.** If a label changes right after a series' first poll, the new series is tested one poll later.
