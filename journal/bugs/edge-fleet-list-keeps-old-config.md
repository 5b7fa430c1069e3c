# A collector stayed listed with its old config

**Found by** a tester of 0.7.0, as the case `edge-fleet-list-keeps-old-config`. It also failed CI once, in `TestAMetricConfigReachesTheFleetAndOutlastsRestartsAndARestore`.

**How it showed.** A collector took a new config at its start. `quorvet collectors` called it `outdated` from then on.

**Cause.** Each link was told what the collector was, and only the first link was told of a change. The list believed the aggregator that had heard last, which could be one with the older word.

**Fix.** A collector numbers its words within a run of its process, and the highest number holds. Between runs, and for older collectors, the time of arrival still decides. Telling every link was the other choice, but a link can close before the new word is through.

**Test.** `TestTheFleetsListHasEachNewConfigOnAVeryQuickNetwork` failed 4 of 4 runs before, with CI's very message, and passes 5 of 5. `TestACollectorsLastWordHoldsInAnyOrderOfArrival` draws 500 orders.

**Cost.** About 14 bytes more in a frame that is seldom sent. The protocol between aggregators is `quorvet-peer/6`.
