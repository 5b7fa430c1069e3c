# A dead line's zeros were learnt, and its repair alerted for good

It was a known issue for a delay after a move. The tester of the lines showed that it needs no move. The developer of the lines then found it in counts of errors.

| how it showed | cause | fix |
| --- | --- | --- |
| A poller gave a dead line a delay of 0. After a long outage, or a move, its old delay alerted. | The 0 was learnt as an improvement. | A delay of 0 is dropped while the line is dead, as if the poller had left it out. |
| A line with steady errors was dead for 1,000 polls. Its usual errors then alerted. | The same, in its level and its rate. An heir also took the 0 for drift. | A warm baseline neither learns nor drifts to a dead line's 0. |
| A line that had never answered alerted from its first answer. | That window was learnt before the line woke, so its baseline no longer looked like a dead line's. | Waking goes by the baseline's range, which does not have that window yet. |

A line is dead in a window if all its probes are lost or, with no probe, all its links are down (`detect/read_dead.go`).
[An earlier fix](dead-line-returns-slower.md) went by the other lines' delays, and hid the faults of a near line whose delay rounds to 0. Such a line answers, so its 0 now counts.

**Test.** `dead_test.go` in `detect`, `TestADeadLinesDelayOfZeroIsNotLearnt`, `TestADelayOfZeroCountsWhileAnyProbeAnswers` and `TestADeadLinesErrorsKeepTheirLevelThroughAMove`.

**What failed on the way.** A first version had only the first row, and only probes.
The tester of the fix then showed that a working line which ignores pings learnt only its polls with errors, and later missed a twelvefold rise.
So errors, and any series that has had zeros, were made to learn nothing on a dead line: `TestALineThatOnlyIgnoresPingsKeepsItsRateOfErrors`. That [froze healthy lines](ignored-pings-freeze-a-baseline.md), and was narrowed.

**Cost.** One more pass over a window's probes and links, after its report. A metric with a delay of 0 takes another in each forecast. Neither was timed.
A baseline that has already learnt the 0 needs an acceptance.
