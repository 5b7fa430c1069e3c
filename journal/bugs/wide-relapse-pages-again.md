# At slow polls, a wide outage that relapsed paged under a new number

**Found by** a developer, while testing [the fix for flaps](fix-flap-swallows-new-outage.md).

**How it showed.** Three nodes recovered, and failed again a minute later. With polls 30 windows apart, the old incident resolved and a new one paged.

**Cause.** A storm with under a quarter of its lines left takes in no faults, and needs a twentieth at once to relapse. One window of such polls brings a thirtieth.

**Fix.** A recovering storm relapses if a 45th of its lines have new clear faults, spread over its ports, nodes and regions as a random draw would be. It takes its lines back for as long as they keep that pace (relapse.go).

**What failed on the way.** Asking for faults in most of its ports missed storms of scattered lines.
Asking for half as many ports as lines was a regression, which the tester of the fixes found: a dead node whose ports have one line each passed for the storm, and paged nobody.
Counting nodes or regions alone would take two dead nodes for the return of a whole network's storm.

**Limit.** If a poller goes through the storm one node at a time, its first node is just like a new outage there, and must page: `TestKnownIssueAWideRelapseThatIsPolledNodeByNodePagesAgain`.
The same tester showed that, and that the fix left out resolved storms. Taking them in [was undone](revived-storm-pages-twice.md).

**Tests.** `TestAWideOutageThatRelapsesOnSlowPollsPagesNoMore` was the known issue's. `TestAnOutageThatBeginsAsOldLinesComeBackPages` lost its exception for slow polls. `TestPartOfAStormThatFailsAgainPages` and `TestANodeOfSmallPortsThatFailsInARecoveringStormPages` guard new faults.

**Cost.** None was measured. A recovering storm's lines are gone through in a window in which a 45th as many alert.
