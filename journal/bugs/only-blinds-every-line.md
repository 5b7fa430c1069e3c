# A config that added `only` blinded every line

**Found by** the tester of the collectors.

**How it showed.** The series that it dropped were awaited for good.

**Cause.** Only the series of an ignored metric were removed.

**Fix.** One rule says which series a config drops. Their faults are shelved, in case it is undone.

**Test.** `TestASeriesThatOnlyDropsIsNotMissedAndItsFaultComesBack`.

**Cost.** None.
