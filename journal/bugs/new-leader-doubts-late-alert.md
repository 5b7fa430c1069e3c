# A late list was incomplete although its only undecided line had alerted

**Found by** the audit, in seed 205 and once on real processes.

**How it showed.** The leader committed a late alert and then failed. The final list had the alert, and said `complete: false`.

**Cause.** The next leader began with every undecided line in doubt, and the reports that had settled this one were gone.

**Fix.** Each time that an aggregator begins to lead, it drops the committed late alerts from its doubts.

**Test.** `TestANewLeaderHasNoDoubtOfALateAlertThatIsCommitted`.

**Cost.** One read for each open list and leader.
