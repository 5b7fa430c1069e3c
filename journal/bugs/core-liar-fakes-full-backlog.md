# One liar with a full allowance held up a backlog

**Found by** the third tester of the core.

**How it showed.** After an outage of 130 s, a liar filled its allowance with the newest windows and withheld the rest. 32 new windows were deferred.

**Cause.** [The wait for room](core-backlog-behind-open-list.md) took any one collector's full allowance as proof that its reports were next in line.

**Fix.** A set waits for room only if enough seats to alert are full, as they are in a storm. Liars are fewer. A late list still waits for any one, but only while a line is in doubt.

**Test.** `TestALiarWithAFullAllowanceHoldsNoBacklog`. The backlog took 60 s before, or 20 s if the liar filled the oldest windows.

**What failed on the way.** The tester's idea, to go by which windows fill it, leaves that second variant.

**Cost.** A set can go without the report of a single collector that finds far more outliers than its committee. Clear faults that need it come as late alerts.
