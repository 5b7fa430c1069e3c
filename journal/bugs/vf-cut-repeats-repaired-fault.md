# Repeats of late faults raised false alerts

A tester found `vf-cut-repeats-repaired-fault` and `vf-lone-glitches-add-up`. Both came from [repeating late faults](../one-window-for-a-late-fault.md), and were in no release.

**After a cut,** a fault that had alerted and ended alerted again. The first news afterwards lacked it, which was read as "decided without it". A member now keeps no repeats while its news is over three windows old. Test: `TestALateFaultIsNotRepeatedAfterAnOutage`.

**Two members' own troubles,** 30 s apart, added up to an alert. Samples that were late by any amount had their fault repeated for a minute. That is now six times their delay, which still lets a feed that is 10 s behind meet one that is 55 s behind. Test: `TestBriefTroublesOfTwoMembersThatAreALittleLateDoNotAddUp`.

**Left.** The second fix only narrows the bug. Feeds that are 10 s late have it in full: `TestKnownIssueBriefTroublesOfTwoLateMembersAddUp`. The repeats stay, since without them short faults are lost wherever lags are uneven.

**Cost.** A short fault is lost if the majority needs two members whose lags differ over sixfold, or if lags are uneven during an outage.
`BenchmarkFibre/poll=10s/off=false` took 17.8, 17.6 and 7.8 ms before, and 7.5, 8.4 and 8.1 ms after, in turns. The machine was too busy to show a small change.
