# An acceptance was lost when another followed

Found by the tester of the collector.

**How it showed.** Of 21,000 lines that were accepted in two requests, the first 20,000 went on alerting.

**Cause.** The log remembered 20,000 lines in all, and dropped older acceptances whole.

**Fix.** Every acceptance is kept for 7 days. A line stays only in its latest, so together they are never larger than the inventory.

**Test.** `TestNoAcceptanceCrowdsAnotherOut` and `TestAStoredAcceptanceAppliesAsItDid`.

**Cost.** A new kind of command, 864. Assignments are larger for a week after a mass acceptance.
