# Counters, lost probes and the end of an alert

**Problem.** With no config, five stories of `audit/trial` and the drills of harmless bursts raised false alerts. Printing the samples at each showed four causes.
The rules were tuned on seeds 91, 92, 123 and 777 of the trial, and 1 to 3 and 55 of the drills.

| cause | rule | healthy windows at 1e-7 on seed 123, before |
| --- | --- | --- |
| A counter's restart, or its total, was read as a gauge's level | A series that could be either is a counter, if its name or its peers suggest one. The log names a metric that is one only because it rises. | `any-kind` 7,099, `crc-15-minutes` 436 |
| A cache or a second restart made one rate wrong | One rate is no fault unless it counts errors or has a tolerance. The first rise after a restart is skipped. | `cable` 1, `octets-cache-10s` 1 |
| Two polls in a row that lost 15% were sized against a noise of nothing | A loss ratio is counted. It is sized only past 40 points, or at polls 30 s apart, and never at polls under 5 s apart. | `loss-bursts` 2 |
| A new collector had not yet seen its lines' bursts | Lost probes give no verdict for 6 windows or 20,000 probes. Under 100 lines there is no wait, since it would teach nothing. | 5 of 9 `harmless-long-bursts` drills invalid, seed 56 |

All five stories are valid on the unseen seed 4242, and all the harmless drills on seed 56.

**Prices.** A constant gauge that shares its name with counters is deaf to a fall: `any-kind` holds 78% of its faults' windows, not 85%.
At one poll a second, a loss ratio of 30% takes 18 s, not 7, and one of 15% takes 49 s, not 15. The old speed came from the test that was invalid.
On 240 lines, one that is lossy from a new collector's first sample takes 70 s, not about 50.

**Not built, or dropped.**

- Keeping two baselines, and taking the larger p-value. Reading an unsure series as a counter gives the larger one for every step, with one baseline.
- Counting a loss ratio and never sizing it. `loss` fell from 95% of its faults' windows to 76%.
- A looser law in the first minute. It called a dead line healthy (p = 0.03), where withholding calls it blind.

## The count

Of 180 quiet drills of loss, outages and flapping (seeds 1 to 3), 112 met every target. The rows are against the best variant at the time.

| change | effect | kept |
| --- | --- | --- |
| A pause longer than the hold does not lengthen it. It was often a chance loss after the repair. | late ends 43 to 34 | yes |
| Betting on 20% loss, not 15% | slow 33 to 27 | yes |
| Keeping evidence of 12 after a repair, not 8 | slow 30 to 27 | yes |
| Splitting the risk 1.5 and 6, not 1.25 and 10 | slow 26 to 21 | yes |
| A second sum, for the repair | late ends 33 to 31, with one more field | no |
| Ending at twice the time taken to find (seed 1) | held 95% to 91%, and no more pass | no |
| Learning bursts only from lines with 20 samples | none | no |

Together 128 passed. On the unseen seed 56, in all settings, 204 of 270 drills of probes and links pass, where 187 did.

| what still fails | why |
| --- | --- |
| The ends of `flap-3` and `born-flapping`, and the hold of `link-flap-fast`, at 60 s | Half the polls fail, as in `loss-50`. One drill wants each outage ended and the other wants the alert held, on like samples. |
| The ends and hold of bursty loss at 1 and 2 s | It is found in its first long burst, so it may linger for less than its usual gap. |
| `born-lossy`, `born-flapping` | The new collector's wait, and probes lost before the first answer, which do not count. |
| Loss ratios | The ideal test takes each probe as independent, which harmless congestion is not. |
| One to four faults of 20, in some seeds | The ideal test knows the onset and pays nothing for looking. A chance loss just after a repair also continues an alert. |

## Each special case, taken out

Against the unit tests, and seven stories of counters on seed 91.

| without | effect | kept |
| --- | --- | --- |
| A fall from rest is a restart | 2,132 false windows | yes |
| ... and only from rest, unless the peers are counters | `crc` holds 68%, not 92% | yes |
| The least of the warm-up as a gauge's level | 1,955 false windows | yes |
| Four falls to be a gauge among counters | none, but 23 false windows on seed 777, and 7 among mixed peers on seed 123 | restored |
| Keeping a still baseline when the kind changes | 1% of `any-kind` blind | yes |
| Not skipping the rate after a wrap | 1.2% of `octets-fast-wrap` blind | yes |
| Starting afresh when a cache shows | 144 false windows on seed 92 | restored |
| A gauge stays one after 64 moves | 0.1% of `octets-fast-wrap` blind | yes |
| Forgetting a baseline that had moved | none; it guards smooth gauges, which these stories lack | yes |
| Quicker polls, gaps, caches, whole windows, the rise after a fall, failed probes' durations | each fails its unit test | yes |
| The sum for bursty loss | held 94% to 89% | yes |
| Holding an episode through an outage (seed 1) | held 95% to 84% | yes |
| Ending an outage at once (seed 1) | overdue windows 1,337 to 11,131 | yes |
| Cutting the evidence after a repair | late ends 33 to 93 | yes |
| A wrap is a restart | none | no |
| A series from zero that rises three times is a counter, and its exception among gauges | none | no |
| A peer's vote outlasts eight moves | none | no |
| Forgetting any young baseline when the kind changes | none | no |
| A separate bet inside a burst | none | no |

Two that showed no effect failed on the next seed, so one seed's "none" is weak evidence. These files did not shrink: the new rules outweigh the deleted ones.

**No test could** tell a gauge that has only risen from a counter, or an idle counter's restart from a gauge's failure, without a name, a peer or a `kind`.
Nor can one know that a line's first level is bad. The exception is -40 dBm, which is what an optical module reports for no light: such a line is now blind.

## A gauge that rose slowly

On the unseen seed 860213, one `clock-holdover` line alerted for good. It had risen eight times in a row, and so was read as a counter. When it fell, it became a gauge again.
Its rates had been under a tenth a poll, which passed for lying still, so its baseline became its first value, with no noise. Any gauge that creeps up and then turns could do so.

A series now lay still only if at most eight of its learnt rates were not zero. That took the story from 64 false windows to none, and no case of seeds 860213 and 314977 newly fails.
Always learning afresh was not tried: a constant gauge that is read as a counter would then take its fault for its baseline.
The same two seeds left one other invalid case: a healthy download in `rtt-downloads` more than doubled a delay for two minutes. That is outside the stated null, so the rule stays.
