# Faults that no one window shows

**Problem.** Four lasting faults read healthy for good: a tenfold rise to three errors a minute, 8% loss on probed lines, a decay of 16 dB over a day, and a step of three to five times the noise.
In each, the test either learnt the fault or stopped adding up its evidence. Each story below ran on 30 faulty lines of 100.

| fault | option | outcome |
| --- | --- | --- |
| Rare errors | A Poisson count against a frozen rate | Not built. It would alert in under 15 minutes, but a healthy busy spell may go on into a quarter of the next minutes. Under that law, no valid count is much quicker than 25. |
| | Count bad minutes, and learn only after three clean ones | Some lines were still missed. A repaired line alerted for 28 to 53 windows, against 14. |
| | Also keep suspect minutes out of the usual rate, and go blind in a long pause | Chosen. Every line alerts, half within 29 to 37 minutes and the last within two hours. A repaired line alerts for 6 to 16 windows. |
| 8% loss | A fourth count, against 3%, with fast probes while it shows a sign | Chosen. 27 of 27 lines alert, against 6. None of 30 polled lines at 3% does. |
| A decay | Bound the drift by the line's whole noise bound | At slow polls the decay was learnt as noise, and the bound grew with it. |
| | Two tolerances from the level at warm-up | Chosen. Light alerts about 6 dB down. A gauge that is not in decibels is bound only if most lines keep their level, since a temperature does not. |
| A small step | Count the windows past the tolerance, from the level before | One healthy line of `audit/trial` alerted on its daily cycle, at a poll in five minutes. |
| | The same, only at polls under 90 s apart | Chosen. 19 of 20 lines alert within 100 windows at three times the noise. |

**A wrong guess.** That a frozen rate is safe. One line of `audit/trial` had hardly any errors in its first ten spans by chance, and then alerted at its true rate.
Learning freely for twenty spans did not cure it. A lone error now counts only after 32.

**Slow polls.** At one poll a minute, 30% loss alerts after 22 minutes, an outage of 60 s in every 300 after 37, and one of 120 s in every 900 after two hours. That is unchanged, since a healthy line may lose 1% of its probes.

## Before and after

Seed 90417 was new for these runs. It then showed the two false alerts above, so the trial's cases with windows of a minute or more were also run on 90418 and 90419, and none was invalid.
The whole runs are from just before the rule on lone errors.

| | before | after |
| --- | --- | --- |
| `audit/trial`: invalid cases | 1 | The same one, and the one that this rule then cured |
| Its obvious faults that are clear by the fourth window, at ten samples and at one | 97.9%, 83.1% | 97.8%, 83.1% |
| Drills that are valid, and that meet every target, of 387 | 386, 284 | 386, 284 |
| Their windows that alert after a repair | 26,179 | 26,127 |
| `lab/probing simulate --lines 1500 --length 40m`: false alerts | 0 of 11,351 | 0 of 11,349 |
| Its healthy lines that are blind | 0.335% | 0.334% |

So the trial and the drills have hardly any of these faults, and show only that little else changed. The invalid case is a line among mixed gauges and counters of one name.

**Cost.** `BenchmarkWindow` went from 204 to 231 ns a sample, timed alternately on an idle machine. That includes the same day's changes to the feeds.
