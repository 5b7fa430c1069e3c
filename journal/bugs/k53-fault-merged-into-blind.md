# Faults were merged into a blind incident (K53)

**Found by** the project's CI.

**How it showed.** `TestAFaultOutlivesAnEvacuation` failed now and then: a faulty line was in no incident of the kind `fault`.

**Cause.** A young blind incident counted as a seed for faults. Any sure alert then united all young incidents under it, and the critical one, which was the blind one, survived.

**Fix.** Blind incidents are no seeds for faults, and a blind cluster that has a blind seed leaves faults alone. See [the rule](oncall-blind-incident-swallows-fault.md).

**Tests.** `TestAFaultNeverMergesIntoBlindness`.
