# A change of config hid one poll of an OTLP delta

**Found by** the tester of feeds, as a lead. The developer of feeds showed it in a test.

**How it showed.** A line with 5,000 errors a poll stopped alerting at each change of config.

**Cause.** The stream was joined to its series afresh, at the rate of its first delta of all.

**Fix.** A stream keeps its base across configs.

**Test.** `TestAChangeOfConfigHidesNoDelta`.
