# Parting two pollers during a fault made its repair alert

**Found by** an earlier tester.

**How it showed.** The second poller's new series learnt the faulty level, so the repair alerted until it was accepted.

**Cause.** A new series learnt whatever it first saw.

**Fix.** One that warms up at a faulty sibling's level may return to that sibling's healthy level. Such a return teaches the other lines nothing: at first it did, and the next fault then passed for a usual shift.

**Test.** `TestARepairIsHealthyAfterTwoPollersWerePartedDuringTheFault`.

**Cost.** None.
