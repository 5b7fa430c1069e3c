# Two stolen aggregators can prove a false removal

**Found by** the author of the [signed removals](stolen-aggregator-misleads-callers.md), by reading. It is open: `TestKnownIssueTwoStolenAggregatorsTurnACollectorAgainstTheRest`.

**How it shows.** Two keys sign that the other three aggregators were removed, and a collector refuses those until it gets a new `ca.pem`.

**Cause.** Any two signatures are a proof, since a caller does not know who the voters are.

**Options.** These were worked out, and none was built.

| option | why not |
| --- | --- |
| Believe only the root key | Nobody would hear of a removal over the bare API, or by 0.5.0. One stolen key is likelier than two. |
| Ask for most of the voters in `cluster.json` | An old file names voters that have all left, and its holder is the one who needs the proof. |
| Ask for more signers than the proof removes | A cluster of three could not prove its third replacement without the root key. |
| Let the root key's notice void what aggregators have said | It would bring collectors back without a new `ca.pem`, and is the next thing to try. They would have to listen to aggregators that they distrust. |
