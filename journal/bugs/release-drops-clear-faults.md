# A release from quarantine dropped clear faults

**Found by** a tester (a model), on real processes.

**How it showed.** Two of a committee's three were quarantined and released while missed lists were open. Its four dead lines were in no list, and each said `complete: true`.

**Cause.** A quarantine emptied the committee's doubts, and nothing built them again.

**Fix.** A list's tally starts afresh from the log whenever its seats change. A missed list counts quarantined seats as absent, and not as settled.

**Test.** `TestNoWayOfComingBackLosesAFault`.

**Cost.** After a quarantine or a release, the reports that open lists still need are pulled again.
