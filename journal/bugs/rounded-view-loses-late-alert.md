# A storm's rounded view could lose a weak late alert

**Found by** reading, when [views were made smaller](../a-storm-through-one-leader.md). It was never released.

**How it showed.** A view came after the set with 1,000 weak lines, of which one was in doubt. That line was just over its threshold, and got no late alert. Alone in its view, it did.

**Cause.** An owner rounds down the lines that are enough for a set by themselves. But after the set, only lines in doubt can alert, so the others lower no threshold.

**Fix.** Only lines that reach a clear fault's level are rounded. Those alert in any number.

| option | why not |
| --- | --- |
| Round only before the set | An owner hears of the set after the leader has made it, and most late views fall in between. |
| Have the leader ask again for an exact view | It needs one more state for each committee, on the path of every late list. |

**Test.** `TestAStormInALateViewCostsNoWeakLineItsLateAlert` failed before.

**Cost.** Half a byte for each weak line of a storm that was rounded before. `BenchmarkLargeLeader` has 20 million lines, and ran three times in turn on 8 cores.

| a varied storm on every line | before | now |
| --- | --- | --- |
| Views, MB | 34.2 | 38.4 |
| Taking and ranking them, ms | 178, 178, 172 | 199, 193, 173 |

A calm window and a weak storm have the same bytes as before.
