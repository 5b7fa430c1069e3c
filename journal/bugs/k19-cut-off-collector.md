# A collector that was cut off blamed its lines

Found by the project's own audit and notes.

**How it showed.** A host that was cut off with one aggregator called all its lines faulty.

**Cause.** Any one aggregator was proof that its network worked.

**Fix.** It takes the machines of a majority of the aggregators: see [probing](../probing.md).

**Test.** `TestTheNetworkWorksOnlyIfAMajorityOfAggregatorsAnswer`.

**A collector that loses only its path** reaches that majority, and went on blaming its lines for as long as that lasted. It was a standing vote for any liars, and for the next collector to be cut off.
It now gives no data once the cluster has seen nine tenths of its targets well for two minutes and 20 probes, while none answered. A majority holds an honest member that would have found a real outage by then.
Only an answer ends that state. If blindness or alerts ended it, liars could call the collector back by falling silent. `TestACollectorThatIsOutvotedOnAllItsLinesStopsBlamingThem` shows both sides.

**Cost.** In a real outage that most of a committee takes over two minutes to find, its quicker members drop out, and the slow ones must make the majority.

**Why the rest cannot be fixed.** Take a committee of five in which three report every line dead, and two report them well. Either all the lines are down and two members lie, or one member is cut off and two others lie.
Each member's samples, and each report, can be the same in both. So a rule that spares the false alerts of the second hides the outage of the first.
Probing other committees' lines would tell them apart only where no outage can take just one committee's lines, and not at all in a fleet with one committee.
`TestKnownIssueACollectorThatLosesOnlyItsPathToItsLinesBlamesThem` shows it.
