# Recurring outages at slow polls read healthy

Found in use at 0.5.0.

**How it showed.** A line that was down for two polls in fifteen read healthy until its fifth outage.

**Cause.** The wait for proof of a repair began only with an alert.

**Fix.** At polls of 30 s or more, it begins once loss has come back and has p of at most 1e-4.

**Tests.** `TestRepeatedOutagesAtSlowPollsAreNotHealthy`.

**Cost.** Such a line gives no p-values between 1e-7 and 1e-4, which could have alerted in a storm.
