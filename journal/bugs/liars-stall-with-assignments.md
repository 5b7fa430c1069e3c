# Liars stalled the cluster by asking for their assignments

**Found by** the lead, who ran each of the demo's attacks at full size.

**How it showed.** With `--attack fetch`, 1,200 liars each ask every aggregator three times a window for `GET /v1/assignment`, which their limits allow.
On a busy machine, leaders were voted out, and all four windows were deferred or missing, in both runs. On a calmer one, windows took 5.5 to 7.9 s, and 50,000 lines a window were blind.

**Cause.** Only the list of names was built within the budget. Encoding it came after, and cost twice as much or more: with 2 million lines, each name is a miss of the cache.
So liars took three times their 40% of the cores.

**Fix.** The whole answer is made within the budget, at a price of 500 ns a line in place of 150. `reply` takes bytes, so it does no such work itself.
The assignment's frame did not have this fault: it is made once for each committee, on one core.

**Test.** `TestAnAssignmentIsEncodedWithinTheBudget`. The same demo, in one run beside that calmer one, took 135 to 313 ms a window, with no blind line.

**Cost.** A program that reports in JSON pays the true price of its assignment, about 3 ms at full size. When thousands ask at once, they wait longer.

**What is left.** The tester of the liars ran 10,800 honest JSON programs at full size. With a fetch in every window and 1,200 liars that sent small reports, up to 624,000 lines of a set were blind, and 740,000 before this fix (one run each, on a busy machine).
With silent liars, one of three runs was sound, and one overloaded the aggregators from its start. The third was slow.
The lightest user goes first, and a fetch now counts in full. So liars that each use less can keep out a report that follows it within about a second, which the old price did not allow:
`TestKnownIssueLiarsThatEachUseLittleKeepOutAJSONReporterThatFetches`. The fix stays, since the old fault stalled every collector.

**A prototype** kept each committee's encoded answer, as for frames, and put the last decided window into a copy. With 2 million lines, that took 0.07 ms a fetch, after 0.6 s and 27 MiB to make them all.
It was not taken further. The names of faulty lines change in every window, and in a storm cost as much as the rest. Liars could also start the 0.6 s outside the budget, which needs a run at full size.
