# Faults whose reports come after their windows have ended are lost

**Found by** the author of the addendum, and shown by a tester of the fixes after 0.5.0.

**How it showed.** Of 200 faults, none was recorded at the start of an outage of over 3 hours. With one committee cut off for 16 minutes, 133 were.

**Cause.** The list of open windows is stored with each command, so their number is bounded.

**Fix.** In part. [The bound](../addendum.md#beyond-the-horizon) was raised twelvefold, and is now [the same for one committee](../addendum.md#one-bound-for-a-committee-and-an-outage). To go further, open windows need keys of their own.

**Test.** `TestKnownIssueAFaultEarlyInAnOutageBeyondTheLongestBacklogIsNeverRecorded` shows what is left. `TestACommitteeThatIsCutOffBeyondTheHorizonLosesNoFault` shows the fix.
