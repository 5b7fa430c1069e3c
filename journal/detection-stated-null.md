# A stated null for the collector's test

**Problem.** The learned test took the faults that it missed for normal. On `audit/trial/drill`, written without sight of either test, it found 1 of 60
lines that lost 30% of their probes. What a pool may not learn *is* the null, so the null is now stated, and learning can only loosen it.

## The designs

Of 301 drills (`lab/detectors drills '(/60s/|quiet|crowded)'`), these met each target. "Timely" is 95% of faults within twice the ideal delay and a window.
"Ends" allows no window to alert too long after a repair. "Unmoved" is by faults on other lines.

| test | timely | held | ends | unmoved | valid | all five |
| --- | --- | --- | --- | --- | --- | --- |
| *240 lines, seed 77* | | | | | | |
| The learned test of 341c992 | 110 | 273 | 287 | 216 | 301 | 85 |
| `pooled-mean`, its smallest form | 68 | 281 | 287 | 279 | 131 | 12 |
| `plain-count`: a binomial at 1% | 225 | 281 | 86 | 300 | 210 | 39 |
| Shipped | 236 | 290 | 248 | 288 | 296 | 197 |
| *120 lines, seed 1* | | | | | | |
| The count alone, with its law for bursts | 201 | 289 | 263 | 296 | 295 | 165 |
| The learned size alone, taught by no alert | 127 | 290 | 301 | 286 | 301 | 127 |
| Both, as shipped | 234 | 289 | 262 | 288 | 295 | 198 |

The count alone made 206 of the demo's 607 obvious faults alert at once, and the size alone found 10% of its faint ones. Both gave 607 and 59%.
The first blind score of both together was 152. The test was then mended to the drills, so later seeds are new but the stories are not.

## Each special case, taken out

| without | effect | kept |
| --- | --- | --- |
| Bursts learnt from the lines | 5 of 44 noises invalid | yes |
| Believing only what 40% of lines show | unmoved 288 to 259 | yes |
| The quarantine of samples | unmoved 288 to 276 | yes |
| The state "near a burst" | harmless congestion invalid | yes |
| A stated tail where lines keep to their tolerance | timely 234 to 215 | yes |
| The steeper tail past the furthest run | clear windows of `snr` 92% to 78% | yes |
| Shorter runs bounding longer ones | `error-counter` and `snr-glitch` invalid | yes |
| A looser law with no tolerance | `calls` twice as many false windows, `queue` twice as many stuck | yes |
| Long bursts for slow noise | `ber` 1 to 20 windows at 1e-7, `clock-holdover` 0 to 56 | yes |
| Withdrawing the count in a gross fault | the demo's FDP 0.26% to 0.83% | yes |
| Congestion in loss ratios | `loss-bursts` 0 to 5 windows at 1e-7 | yes |
| Forgetting gaps after an outage | ends 262 to 255 | yes |
| Not learning noise during a decay | found after 900 s, not 190 | yes |
| The nearer bound | an exponential tail gave p = 3e-12 | yes |
| Enlarging a young baseline's noise | the demo's FDP 0.26% to 0.54% | yes |
| Two rules for the first steps of a slow series | a cached gauge's collapse gave 2e-4 or 2e-6, not 3e-8 | yes |
| Learning a lone sample that alerted | none in five stories; without it an odd reading would alert at each return | yes |
| Barring a line that alerted from teaching | none | no |
| Discounting bursts that luck explains | all five 198 to 202 | no |
| A quick share for metrics with no tolerance | none | no |
| A separate share for rare events | all five 198 to 200 | no |

The counter's rules, the names, and the rules for rejoining, error codes and shifting routes were each added for a failing case, and not taken out again.

## What went wrong on the way

- Counting capped errors against the line's own rate was no quicker on rare errors, and made `fec` and `crc` invalid.
- A line's own share of bad samples was first trusted from ten samples. Lines then alerted, froze, and never learnt better.
- The chance of a burst going on was missing from the bound: a burst may last from before the window. A count at the edge of the law showed it.
- A gauge with tolerance 0 alerted in 8.5% of a quiet night's windows, since a quiet stretch hid that its noise was slow. Its peers now say so.
- RIPE's routes shift and stay: 23 false alarms at 1e-9, until common shifts put a floor under larger ones.
- The package fell only from 3,545 lines to about 3,050. The 24 files of the learned test went, but a gauge of unknown noise needs most of what replaced them.

## Trade-offs

A dead line is clear after 9 lost probes at one a second. Five would need a null with no bursts and a share of 0.3%.
A partial loss cannot both stay alerting through long gaps and end promptly: with bursts of 10 s, 76% of its windows hold and some ends are late.
Two noises that were valid by importance sampling are not at 1e-12: `pareto-bursts` (390 times) and `correlated-student-4` (560 times, and 5 at 1e-9).
That is the price of the steeper tail.

## A carrier's day

`lab/incidents carrier` has 2% of modems off, 10% more at night, 10% of lines mute and 5% lossy. At 200,000 lines it gave 68 pages for 48 ports and nodes:
about once an hour, ten modems going off made a new critical incident across the network. Such a trickle now stays a warning.

## Winning validity back

Printing the baseline at each false alarm showed four causes. The rules were tuned on seed 91 of `audit/trial`; the figures are of seed 123, with all four.

| cause | rule | healthy windows at 1e-7, before and after |
| --- | --- | --- |
| Noise grew faster than its estimate, which remembers 256 windows | With no tolerance, the larger of that and the last 24 windows' counts | `idle-by-night` 8 to valid, `clock-holdover` 8,278 to valid |
| The count kept evidence from samples within the default tolerance | A window of such samples clears it | With the rule above, `microwave-level` 56 to valid |
| A rise was tested where noise is as large as the level | It is not, and the log says so | `octets-home` 46,809 to 44 |
| Quicker polls showed a counter's cache | Its baseline is learnt afresh | `octets-cache-3s` 227 and `-15s` 941 to valid, `-10s` 194 to 1 |

Invalid stories fell from 17 to 12, and none is new. Of 301 drills 211 pass, before and after, and the demo alerts in 3,804 of 6,296 faint windows, before and after.
Both state their tolerances, so the rules barely touch them. The trial states none: its faults' windows moved by under a point at each cadence, but `lte-rsrp` fell from 71% to 61%.
Other alarms at 1e-9 fell from 13 to 1 on NAB and from 7 to 3 on Cisco. On RIPE they rose from 4 to 5.

Tried and dropped:

- Never calling a sample within the tolerance bad. It left 11 stories invalid and found 65% of faint windows, not 60%. But small bursts no longer taught how long
  large ones last, and `pareto-bursts` reached 1e-9 on four seeds of four.
- Not taking zero for death on a line that wanders by half its level. With the quicker noise it changed nothing.
- Allowing bursts of 5 s in a collector's first ten windows. All the harmless bursts' drills became valid, since their false alarms come at the start.
  But a line that died in a new collector's second window was no longer found in it.
- Removing the steeper tail, tried beside the first of these. `correlated-student-4` fell only from 1,300 to 130 times at 1e-12, and obvious faults were no longer clear at once.
  So the steeper tail is only part of the cause.
