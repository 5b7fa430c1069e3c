# A short retention dropped an outage's faults (L10)

**Found by** the code reviewer, and shown by the tester of the operator's tools.

**How it showed.** With a retention of 5 s, the faults of a 25 s outage opened no incident in one try of four.

**Cause.** Windows expired as soon as their late lists were final, and the tracker skipped expired ones.

**Fix.** No window expires before it and its late alerts are tracked. With a retention under 30 windows, the tracker commits that often.

**Tests.** `TestNothingExpiresBeforeItIsTracked`.

**Cost.** `AppendRecord` and `Abandon` have new kinds, so that old entries replay as they did.
