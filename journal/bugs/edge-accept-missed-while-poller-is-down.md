# A collector whose poller was down missed an acceptance

Found by the tester of the collector.

**How it showed.** It tested the line against the old level ever after. One liar then made a majority with it.

**Cause.** An acceptance applied only to what was alerting on the collector at that moment.

**Fix.** For a metric with no recent sample it stays pending, and is saved. It applies to that metric's next level, if that has changed. A collector that had seen nothing to accept also puts the line in doubt, since the level may be a later fault's.

**Test.** `TestAnAcceptanceWaitsForAPollerThatIsDown`.

**What failed.** At first every unpolled metric was pending. Accepting a line that was only switched off would then have accepted whatever it came back with.

**Cost.** An acceptance now says which of its lines had no active fault.
