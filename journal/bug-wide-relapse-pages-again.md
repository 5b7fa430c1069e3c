# At slow polls, a wide outage that relapsed paged under a new number

**Found by** a developer, while testing [the fix for flaps](bug-fix-flap-swallows-new-outage.md).

**How it showed.** Three nodes recovered, and failed again a minute later. With polls 30 windows apart, the old incident resolved and a new one paged.

**Cause.** A storm with under a quarter of its lines left takes in no faults, and needs a twentieth at once to relapse. One window of such polls brings a thirtieth.

**Fix.** A recovering storm relapses if a 45th of its lines have new clear faults, spread over its ports. It takes its lines back for as long as they keep that pace (relapse.go).

**What failed on the way.** Asking for faults in most of its ports missed storms of scattered lines. The spread is now judged against what so many lines could reach.
Counting nodes or regions instead would have taken two dead nodes for the return of a whole network's storm.

**Tests.** `TestAWideOutageThatRelapsesOnSlowPollsPagesNoMore` was the known issue's. `TestAnOutageThatBeginsAsOldLinesComeBackPages` lost its exception for slow polls. `TestPartOfAStormThatFailsAgainPages` guards new faults.

**Cost.** None was measured. A recovering storm's lines are gone through in a window in which a 45th as many alert.
