# A place that failed again within 3 minutes stayed acknowledged

**Found in** the manual, which listed it as a limit.

**How it showed.** A repaired port was cut again while its incident was recovering, and paged nobody. The same held for a second outage of the cluster.

**Cause.** An acknowledgement lasted until the incident was resolved.

**Fix.** It covers only the outages that began before it. See [the decision](../acknowledgements-cover-one-outage.md).

**Test.** `TestEveryOutagePagesWhateverWasAcknowledgedAndEveryAcknowledgementEndsThePage`, `TestAnAcknowledgedOutageOfTheClusterDoesNotCoverTheNext`.

**Cost.** A flapping place needs a silence.
