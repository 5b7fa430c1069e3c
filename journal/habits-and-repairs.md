# Habits, repairs in a dip, and alerts between bursts

**Problem.** The [scoreboard](../audit/scoreboard/README.md)'s whole mix had an FDP of 6.5%. Of its 22 false lines in a million, 14 were margins in their nightly dips, and 4 were delays in their daily swings.

**Method.** Every false incident of seed 7731 was traced, and the changes were tuned on that and on seeds 11 to 13.

| cause | change |
| --- | --- |
| A step made its trip "unlike a swing" until the gauge was home. A fault that was repaired in or just before the nightly dip never came home, so the dip alerted. | A leap back to within the usual depth ends the trip. What is left is a new one, from which nothing is learnt. |
| A dip too shallow to be a swing was healthy only because the baseline followed it. A baseline stands still for 16 polls after a fault, which is four hours at the slowest. | A healthy, smooth trip is remembered as a habit. It withholds alerts, and loosens no baseline. |
| A dip with a step was never learnt. | It is a habit once it has come on two days, at the same hour and depth. |
| A full queue's noise passed for a step, since the baseline knows only the empty one's. | Within a known swing, a step is also over a third of its depth. |
| A decay from the top of a daily cycle ended only three tolerances from home, and the baseline had followed two. One read healthy throughout. | A signal that is 2.5 tolerances under its anchor in two polls goes back to that anchor, unless a dip so deep is due. |

The first four were measured together: on the gauges of seeds 11 and 12, false lines fell from 13.5 and 19.4 to 3.2 and 4.4. The last by itself found all five missed decays of seeds 12 and 13.

**Result.** These are of `go run ./audit/scoreboard --quick --lines 192 --liars none --polls 1m,5m,15m --seed N`, with the mix unchanged. No change was tuned on these seeds.

| seed | FDP | false lines in a million | of those, a delay's first new cycle |
| --- | --- | --- | --- |
| 8801 | 1.3% | 4.3 | 3.2 |
| 9902 | 4.4% | 14.8 | 3.4 |
| 4403 | 1.5% | 5.0 | 3.4 |

Most of seed 9902's are one healthy margin that dips by 18 dB, on its second night. Each line of a common kind stands for hundreds of thousands, so one such incident moves the FDP by three points.
On seed 7731, the kinds that these changes touch missed the same 34 of 2,808 faults as before, and 24 more healthy lines in a million were blind.

**What failed.** At first any trip that had not alerted was a habit at once. A step that was too weak to alert then blinded the next day's step, and three more of 2,592 faults were missed. A tighter bound on the depth did not help. The trip must be smooth both ways.

**Considered.** A profile of each half hour of the last three days would be one rule for all of these. But a step at the start of a smooth dip's hours fits such a profile, and must alert.

**The price.** A fault that comes at the same hours every night, such as a street lamp's noise, alerts twice and is then blind in those hours.

## Errors between bursts

An alert for bursts stood through one usual pause, so the last pause was a false alert. No window of a pause can tell a repair from the next burst's delay, so each is now blind. Three tests can hold such an alert: of bad polls, of the rate and of spans. Each now needs a window with over an eighth of the recent bursts' errors, if those had five or more.

Two wider rules were built and dropped. Asking for errors in every window made a rise of single errors blind in over half of its windows. And bursts on an exact beat are taken for a cache:
ending that verdict between refreshes left a flood on a counter that is cached for two minutes alerting in one window of twelve. The two send the same samples. Both could be blind, so it stays a known issue.


## Loss beside hiders

With ten hiders, a lossy line read healthy for 56% of its fault. One honest member with a p-value of 1e-9 counted as passing it, while the others had no verdict.
To withhold such p-values at the collector makes the alert half as late again. So the rule changed instead: a line is blind if members with no data and members under the cut are a majority.
That needs no new count and delays no alert. Liars alone still blind nothing, but ten of them now need only one weak honest p-value: [the test of these changes](detection-tested.md) measures that.
