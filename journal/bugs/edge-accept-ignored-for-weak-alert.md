# An acceptance did nothing for a weak alert

Found by the tester of the collector.

**How it showed.** A line alerted at p = 2e-6, and went on after two acceptances.

**Cause.** A baseline freezes from p = 1e-4, but `accept` dropped only those that had reached 1e-7.

**Fix.** It drops any baseline that is frozen.

**Test.** `TestAnAcceptanceEndsAWeakAlert`.

**Cost.** None.
