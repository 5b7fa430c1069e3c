# A backup without a majority could get no event, or two

The manual of 0.5.0 admitted it.

**How it showed.** The aggregator was killed before a majority returned, and the download was never an event.

**Cause.** The act waited in memory, and an unsure attempt was simply repeated.

**Fix.** It waits in a file, and has a random key that the log takes once.

**Test.** `TestABackupWithNoMajorityIsAnEventThoughItsAggregatorIsKilled`, `TestAnActThatIsSentAgainTakesNoSecondNumber`.

**Cost.** About 25 bytes stay in the store for each backup.
