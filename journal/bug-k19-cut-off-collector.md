# A collector that was cut off blamed its lines

Found by the project's own audit and notes.

**How it showed.** A host that was cut off with one aggregator called all its lines faulty.

**Cause.** Any one aggregator was proof that its network worked.

**Fix.** It takes the machines of a majority of the aggregators: see [probing](probing.md).

**Test.** `TestTheNetworkWorksOnlyIfAMajorityOfAggregatorsAnswer`.

**Cost.** A collector that reaches that majority, has its link and its routes, and hears no line still blames the lines. It sees just what it would see if they were all dead, so no rule of its own can tell the two apart. The rest of its committee outvotes it.
