# A port that was repaired in an outage of the cluster stayed acknowledged when it was cut again

**Found by** a tester's random run on real processes, as `page-repair-in-outage-hides-relapse`.

**How it showed.** The port had failed three times, so its lines were blind after the repair. Its next cut did not page.

**Cause.** Collectors were asked whether blind lines work only within 7 windows of their last alert. Missed windows have no alerts.

**Fix.** A page's blind lines are asked about for as long as they stay so: each minute after an outage, and otherwise every 5 minutes. That also finds a repair made while a poller was away.

**Test.** `TestARepairThatWasMissedStillMakesTheNextCutAnotherOutage`.

**Cost.** Three questions for each such page, and up to a second of the tracker's time in those windows if nobody answers.
