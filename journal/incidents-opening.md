# When weak evidence opens an incident

**Problem.** A bound on each window's false discoveries is no bound on a day's. With 6,000 lines always broken, the alert
threshold is low, and false alerts are always new lines. The target is at most 5 false incidents a day, with an incident
within a minute for a weak fault that keeps alerting.

**Options.** Decisive evidence opens an incident at once under all of them. Weaker evidence must alert in n of 6 windows.
At commit c10db51, `go run ./lab/incidents --seed 21 day --rho 1,0.9,0.5,0` scored them all on the same windows:

| policy | false a day at rho 0 / 0.5 / 0.9 / 1 | delay of a steady weak fault | all incidents, rho 0 | events, rho 0 |
| --- | --- | --- | --- | --- |
| 1 of 6 | 0 / 105 / 13,569 / 13,007 | 0 s | 386 | 72,001 |
| 2 of 6 | 0 / 0 / 5 / 4 | 10 s | 421 | 32,095 |
| 3 of 6 | 0 / 0 / 0 / 0 | 20 s | 466 | 9,983 |
| **4 of 6** | 0 / 0 / 0 / 0 | 30 s | 301 | 1,792 |
| 5 of 6 | 0 / 0 / 0 / 0 | 40 s | 264 | 726 |
| 4 of 6, fitful lines apart | 0 / 0 / 0 / 0 | 30 s | 511 | 7,652 |

An earlier day (seed 7, before a small change to the rule) also gave no false incident for 3, 4 and 5 of 6, and up to 4 for 2 of 6.

**Chosen: 4 of 6.** Three is enough against false incidents here, but makes five times the events. Five is quieter still,
but more weak faults miss a window on the way and then wait over two minutes.

**What I had not expected.** The noise is not false incidents. It is true ones on lines that were always weakly broken, and
that pass the test by luck, one by one, for hours. Sending lone lines that come and go to the summary cut them from 413 to
203 a day at rho 0. The cost is that a new fault of that kind may get no incident of its own. The remaining 160 to 200
still outnumber the day's 100 new causes.

## Alerts with pauses, and lines that are always broken

Under 4 of 6, an intermittent fault waited up to 160 s. Opening sooner lets in more of the always-broken lines, so the two had to be solved
together. Six hours with 100 causes (`--seed 47 day --rho 0.9 --windows 2160 --causes 400 --compare`), all with the new summary but the last:

| policy | false | on always-broken lines | intermittent faults within a minute | longest wait |
| --- | --- | --- | --- | --- |
| **4 of 6, or 3 in 8 that span four windows** | 0 | 8 | 5 of 5 | 60 s |
| 2 with pauses | 0 | 36 | 3 of 3 | 30 s |
| 1 of 6 | 3,334 | 7 | | 0 s |
| 2 of 6 | 0 | 7 | 4 of 4 | 30 s |
| 3 of 6 | 0 | 7 | 4 of 5 | 70 s |
| 4 of 6 | 0 | 12 | 3 of 5 | 110 s |
| the chosen rule, with no line sent to the summary | 0 | 133 | 5 of 5 | 60 s |

Two of six looks best here, but it used the whole budget above, and any noise that straddles two windows would pass it.

The summary takes a line at 3 alerts in 32 windows, and an incident needs 3 in 8. A line that alerts rarely nearly always meets the first
before the second, and is known from then on. A new fault that alerts often meets the second first.

**A wrong guess.** I took the extra incidents for weak lines passing by luck, as the section above does. Printing them showed that most were
clearly broken lines whose modems had been off when the cluster started. A first count that took any five alerts in 32 windows also opened a false
incident: a fault that had ended, and one false alert. It now needs three separate runs.

## Storm cost

`BenchmarkStorm`'s first window of 2,000,000 alerts took 280 to 350 ms on two cores of a loaded machine, and 130 to 155 ms once traces held no
pointer and lines were summed in place. The benchmark had hidden a worse case: with the inventory in no order, a map of ports made it
1.7 to 2.1 s. Indexing by id gives 0.3 to 0.6 s. On a running cluster the incident still comes 0.5 s after the window's commit.

## Blind windows and takeovers

At ten times the size the leader held far more memory than its followers, and seemed to lose elections to its own work. `BenchmarkCost` found why: a blind line had a trace for 32 windows,
a cluster starts with every line blind, and a new leader rebuilt the traces window by window. These are single runs at 20,000,000 lines, on a loaded machine:

| | a trace for each blind line | a bit for each line and window |
| --- | --- | --- |
| an all-blind window at the start | 586 ms, 305 MiB held | 9 ms, 81 MiB |
| the 40 windows after them | 406 ms | 27 ms |
| an ordinary window | 38 ms, 8 MiB | 26 ms, 82 MiB |
| a takeover after all-blind windows or a storm | 7 to 14 s | 0.3 to 1.2 s |

A flag for all-blind windows would have been smaller, but a fleet that warms up is 99% blind, not 100%. Runs of equal traces would not help with a dark aggregator's scattered lines.
Neither was built. The price is 4 bytes a line at all times. A simulated day gave the same counts of incidents and events before and after. The three hours of onsets
([incidents-slow-polls.md](incidents-slow-polls.md)) later added up to a second to a takeover.
