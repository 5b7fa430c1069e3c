# Past silences were missing (U8)

Found by the tester of the console.

**How it showed.** With 52 in force, the past ones read "None."

**Cause.** The page filtered after paging.

**Fix.** The aggregator filters, with `?past=true`.

**Test.** `TestPastSilencesShowBehindManyInForceAndAreLabelledTruly`.

**Cost.** None.
