# Spells, walks and heavy bursts

**Problem.** With no config, seven stories of `audit/trial` raised false alerts through the test of a gauge's size. So did two noises of `tails`, and RIPE's delays.
Printing the baseline at each alarm showed four mechanisms. I tuned on trial seeds 91 and 1 to 7, then mended what 2027, 555 and 3002 showed. Seed 123 was seen.
The final code has no invalid story on 123, or on the unseen 7001, or on 4242, where its first form had two.

| mechanism | rule | before, then after |
| --- | --- | --- |
| The null said that bursts last 0.25 s, but a motor or a download lasts 30 | With no tolerance, a delay up to doubled, or up to 10 errors a second, must outlast a spell of 40 s | Windows at 1e-7, seed 91: `crc-motor` 197, `rtt-downloads` 115, `rtt-one-odd` 131, then none |
| A baseline froze at the first suspicion, so a slow move became a lasting alert | Unknown noise gets twice the bound, and a young baseline vouches for nothing within it. Where noise is slow the baseline learns until it alerts. A count's level is at most 20 minutes old. | `clock-holdover` 81, `idle-by-night` 1,235 (seed 4), then none |
| The level jumped to the last of three spikes, and the return was a fault | It jumps to the least of them | `queue` 7 (seed 123), then none |
| The tails took long runs to get rarer faster than single samples do | With no tolerance, the furthest excursions last as often however far they go | At 1e-12, `pareto-bursts` 190 and `correlated-student-4` 1,100 times too often, then under 1 |

Four smaller rules: a name such as `calls` marks a count that looks like a flag at first; an erratic metric stays so while it is busy; corrected errors may rise ten times;
and a tenth of the lines, not 40%, can show that routes shift. The last took RIPE's false alarms from 5 to 0.

## Simpler designs

| design | result | kept |
| --- | --- | --- |
| No learnt tails. A run of n at k bounds has the count's chance times k^-min(n, 3). It would delete `size.go`. | Fault windows 91% to 72%, and 0% at once at one sample a window. The demo's obvious faults at once 1,435 to 1,260. NAB's false alarms 2 to 18, and two stories invalid. | no |
| Hill's estimator for every span, with no steeper tail | Both heavy noises valid, but two others not. Faint faults polluted it: 7,154 of 8,301 obvious windows were clear. | no |
| Following any change made in small steps, with no tolerance | It cured the clock, but would hide a runaway temperature | no |
| A level at most 20 minutes old, for every unknown metric | NAB's events found fell from 4 to 2 | only for counts |
| Capping a young baseline's room at its level | `ber` invalid on seed 3002 | no |

I had expected the stated law to win. It is valid only for tails as light as it states, and deaf wherever they are lighter.

## Rare errors and decays

A motor and ten times the errors are the same samples for a minute. What differs is the past: steady errors have shown their rate. They now get a Poisson CUSUM against three times that rate.
The median `errors-rare` fault was never found in four of nine drills. Now it takes 61 to 272 s in all nine. It is still not within twice the ideal test, which allows no rise at all.

**A mistake.** At first each line judged its own errors steady. Among thousands of bursty lines a few looked so by luck, and 41 of 200 quiet windows at 200,000 lines had an alert.
No story showed it, and I had not run the night again. Most lines must now agree, which gives 1 of 200.

A decay used up its own anchor. With two stages, `decay-light` is found 50 s after it passes its tolerance, not 142. The ideal test takes 7 s, since it has the decay's whole past as evidence.

## Each special case, taken out

Against the unit tests and 50 stories, on seed 4. The first five were taken out in groups of three.

| without | effect | kept |
| --- | --- | --- |
| The law for impulses of errors | The `crc` stories gain 5 to 7 points, and stay valid | no |
| A margin of noise past the tolerance | none | no |
| A least tolerance near zero | none | no |
| Long bursts for slow noise | `rate-adapting` and `lte-rsrp` gain 7 to 10 points, and the demo's faint faults go from 56% to 68%. But with `tolerance: 0`, `one-cached` is invalid. | only with a tolerance |
| A looser law with no tolerance | `wandering-counts` 25 times too often at 1e-6 | yes |
| The noise of the last 24 windows | `lte-rsrp` gains 6 points. A later seed needed the young baseline's rule in its place. | no |
| Clearing evidence within the tolerance | its unit test fails | yes |
| Doubting a series' first steps | `crc-mixed` 97% to 77% | yes |
| Learning a lone sample that alerted | `memory` invalid | yes |
| Trusting a young baseline's tolerated moves | `rtt-downloads` 41% to 32% | yes |
| Not teaching from a guessed noise | `microwave-capacity` 72% to 68% | yes |
| Enlarging a young baseline's noise | `cable-downstream` invalid | yes |
| The other lines' word on slow noise | 22 of 200 quiet windows alert, at 100,000 lines | yes |
| No verdicts on a restless metric | its unit test fails | yes |
| The steeper tail, and its bound past the data | four and three unit tests fail | yes |
| The floor for shifting routes | RIPE has 11 false alarms | yes |
| `sort.go`, and the short cut for harmless windows | 27% and about 100% more processor time | yes |

The package did not shrink. Most of it is about readings (steps, zeros, caches, restarts), which every design needs.

## Prices

- With its tolerances left out, the demo alerts in 0.1% of its faint windows, not 9%. Those that it found were rises in delay that a download also makes.
- NAB's events found at 1e-9 fell from 5 to 3, through the young baseline's rule, and its false alarms went from 1 to 2.
- Bursty counts whose scales differ 10,000 times stay deaf. A large line's first burst is the same samples as a small line's fault.
