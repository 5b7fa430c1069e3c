# The audit misread a starved run

**Found by** `TestEveryActKeepsThePromises`, on a machine so busy that windows took a median of 14 s.

**How it showed.** It broke `not-deferred` 88 times, which [starvation explains](real-time-audit-fails-when-starved.md). It also broke `chain` twice, `not-hidden` 4 times, `blind-named` 6 times and `seated` once. Those 13 were the audit's own errors.

| rule | cause | fix |
| --- | --- | --- |
| `chain` | Four windows were deferred with no set. Such a window is missed, and the empty lists after it skip its digest. The checker took a window for missed only if a fault excused that. | The chain goes by what the window shows. A deferral with no excuse still breaks `not-deferred`, so no run passes that failed before. |
| `not-hidden`, `blind-named` | `apply` had retired the four lines. Collectors hear of an edit once the windows before it are decided, which took 13 s, and they stopped first. The record did not say what `apply` retires, so the checker went by their old duties. | The run writes down the epoch that `apply` names, and the lines that it left out. In that epoch they are owed nothing, and an alert on one breaks `not-invented`. |
| `seated` | It wanted collectors to have heard of that edit, because later windows were calm. Those closed after the collectors had stopped. | Only windows that closed while they ran count. |

**Test.** `TestANeedlessDeferralIsNotAlsoABrokenChain`, `TestALineIsOwedNothingOnlyInTheEpochThatRetiredIt` and `TestAnEditMustReachCollectorsWhileTheyRun` failed first. Each also tells the real breach, which is still caught.
With its retired lines added by hand, the failed record breaks only `not-deferred`, 88 times.

**What is left.** The [earlier break of `chain`](../audit-regions-sites-edits.md#a-late-list-that-follows-nothing) was of a list that followed an unread digest. This does not explain it.
`audit simulate` does not write down what a whole file retires.

**Cost.** None to the product.
