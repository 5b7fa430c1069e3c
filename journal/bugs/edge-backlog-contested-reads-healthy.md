# In a backlog, a contested fault read healthy

**Found by** the tester of the collector.

**How it showed.** A line alerted in a backlog, and then lost one honest verdict. It read healthy for the rest of the backlog, and its incident resolved.

**Cause.** A backlog was ranked against the active faults from before it.

**Fix.** [Ranking no longer looks at them](core-liars-and-no-data-read-healthy.md).

**Tests.** `TestAFaultThatIsContestedInABacklogIsBlind`.

**Cost.** None of its own.
