# A used join token worked again after a restore

**Found by** a model that read the code.

**How it showed.** After a restore that lost a pin, a second machine joined with the same token. If the first pin then came back from another aggregator's folder, the aggregators disagreed on the key for good.

**Cause.** A missing pin was taken to mean an unused token. Between equal serials, each aggregator preferred its own file.

**Fix.** A token from before the last restore pins no new key. A collector that has joined still gets its pin back by its certificate. The log wins between equal serials.

**Test.** `TestAUsedJoinTokenStaysUsedThoughARestoreLostItsPin`.

**Cost.** Unused tokens must be made again after a restore. The rule compares the clock that made the token with the one that restored.
