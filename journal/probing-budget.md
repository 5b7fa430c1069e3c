# One budget of probes for each line

**Problem.** Each of a line's 21 collectors pinged it every second. Many modems answer only 1, 5 or 10 pings a second, so the committee
caused the loss that it reported. It was also 42 million probes a second at full size.

All figures are on the made-up network of `audit/probing/access`, whose shares are estimates. `simulate` runs the product's prober, test and rule on it in simulated
time, and `live` runs real collectors on it through a TUN device. Tuning used seeds 1 and 7. [The manual](../lab/probing/README.md) has the final figures, from other seeds.

With `live --lines 400 --seed 602`, the release 0.4.0 had a mean FDP of 74%: 2,755 of 3,961 alerts were false, and 1.8% of healthy lines were blind.
With `live --lines 1000 --seed 602`, shortly before its last fixes, the budget had none false of 2,565, and 0.1% blind. Over those ten minutes a healthy line got 0.94 probes a second,
or 1.73 at p99. A dead line took a median of 16.6 s, and 30% loss 63 s.

## The design

An earlier model tried eight ways to schedule, with a plain test. Turns alone took 150 s for a dead line. Tips that ignore limits, a fixed cap on speed,
a train of 2 s, and trains with no calendar all made limited modems alert. What held is what is built: turns, speed only within a measured limit, trains on a calendar, and tips that are no evidence.
The rest of this entry is what the product's own test and real programs added to that.

**The test is told, and learns nothing from other lines.** It used to infer a polling interval, and to loosen its law to the bursts that most lines show.
With uneven probes both go wrong, and the second let noisy lines slow the finding of faults on quiet ones. Now each probe comes with the time since the last loss or tip.
The cost is that a network with longer bursts than the law must state `burst`.

**Why tips keep the test valid.** The count multiplies, probe by probe, the odds against the most chance of loss that the law allows, given all that came before.
That product is a supermartingale whatever chose the probe's time, as long as the chance is right given that choice. A liar who watches the line can tip
just as a burst begins, so a probe that a tip moved gets the chance that it would have just after a loss. A liar who can foresee bursts is not covered.

`go run ./lab/probing tails --seed 703 --length 2h` has liars time their tips on lines that just fit the law. Of 9 million honest probes, these shares brought the odds to:

| odds | the test | if it ignored the tips |
| --- | --- | --- |
| 1e2 | 8.8e-3 | 1.8e-2 |
| 1e4 | 8.0e-6 | 4.5e-5 |
| 1e5 | 6.5e-6 | 1.7e-5 |
| 1e6 | 3.3e-7 | 1.1e-6 |

That is far short of the 1e-8 from which the test tells anything, so the deep tail rests on the argument. The usual network does not fit the law: there (`--usual`) one probe in 200,000 reached odds of 1e8. That is why weak evidence is not told.

**No weak p-values.** The network's bursts last up to 3 s, and the law says 250 ms on average. A whole committee shares a burst, so merging does not dilute the error.
A law that fitted them (3%, 1 s) took 34 s for a dead line in the earlier model. So the law stays, and silence is told only as a clear fault.

| partial loss allows bursts of | told from | 30% loss, median | false alerts in 2,000 line-hours, with liars who time tips and frame |
| --- | --- | --- | --- |
| The law's length | 1e-10 | 59 s | 332 |
| Twice that | 1e-10 | 72 s | 0 |
| Twice that (chosen) | 1e-8 | 66 s | 0 |
| Four times | 1e-8 | 75 s | 0 |
| 1.5 times, and a share of 2% | 1e-10 | 82 s | 0 |

**Evidence of bursts fades with time.** It used to fade by the probe. Tips bring a member to most bursts, and it has few probes between them, so harmless bursts added up.
With bursts of up to 7 s, 1,800 line-hours had 181 false alerts and a load of 5.5 at p99. With the fade they had none, and 2.1.

**Delay is a floor.** A queue that swells for a minute looks like a longer route to a member with a probe in 26 s. So the sample is the least delay of the last 90 s,
and a member looks closer once a rise has lasted 22 s. The test of levels needed no change. A rise now takes 110 s to find, and none can be found sooner without stating `burst`.

**What a loss and a tip bring.** A run of 6 minutes, with 2,000 lines that have no limit:

| rule | load at p99 | 30% loss, median | dead, median |
| --- | --- | --- | --- |
| Four more probes after any loss, and three after a tip | 2.19 | 60 s | 17.9 s |
| One after a tip | 1.87 | 66 s | 18.2 s |
| A tip only at the third overdue probe | 1.79 | 66 s | 19.5 s |
| None after a loss that a tip led to | 1.87 | 62 s | 18.0 s |
| That, and a second burst counts only soon after the first (chosen) | 1.76 | 64 s | 18.0 s |
| That, and one probe after a tip | 1.69 | 86 s | 18.1 s |

**A dead line takes 18 s, and the aim of 16 is missed.** The tip has gone round after 2.5 s, nine lost probes take 8.5, the last waits 2, and the close is 5 away on average.
The earlier model alerted at odds of 1e10. Here a silent member must give no verdict until its fault is clear, or liars who hide could have the line read healthy. 30% loss misses its 50 s for the reason in the first table.

## Somebody else pings the modem

Partial loss on a limited modem reads as blind, as planned. That was not enough: a liar's 10 pings a second made 37 of 40 modems with a limit of 1 look dead, although
each loss was weighed against the line's recent share. So a member now checks a silence with a train, which still wins some answers. With that, 25 pings a second raised no alert, and 50 did.
The check also showed that the modem has no limit to keep to, so the dead line is found in about 70 s and not 290.

Not built: probing any silent line once a second, whatever its limit. Lost pings use up no answers, so it looks free. But trains take a quarter of a strict modem's answers, and every turn that they cost would be asked for again.

## Wrong guesses

- **"A silent member gives no verdict at once."** A large outage then opened a blind incident before its fault. A verdict now stands for 27.5 s from the last answer, by which time most faults are clear.
- **"Fast probes can have a phase of their own."** With turns on top they passed a stated limit by a quarter. A turn is now a whole number of paces, with no factor in common with the committee's size.
- **"A train during partial loss tells a new modem from a fault."** At 90% loss it does not, and half the alert's windows turned blind. Putting the train off under such loss was worse: on a modem that answers once a second, one member's steady probes took every answer, and the alert never ended.
  Now the train is sent, and believed only if its answers come in a steady rhythm. Fast probes on a troubled line have some jitter. That alert ends within 9 minutes.
- **"A second reason can name the limit."** Aggregators show only the one that a majority agree on.
- **"A small committee can wait for its trains."** Three collectors took 40 s for a storm in their first minutes. They now follow a silence at full speed from the start, since three cannot keep a modem silent.
- **"One train is enough."** A burst in its first half lets a modem save up again, so now and then a member took a limit of 10 for a higher one. With ten liars that was an alert. A middling rate now needs a second train.
- **"A line that flaps should be blind between its outages."** It would hold the line's verdict for ten pauses after the last. The test of polled lines promises otherwise, so it was dropped.

An independent tester, with a network of its own, found these, all mended: lines that left during a train kept its place for good; a restart lost what the prober knew of waiting probes;
a wrong `ping_limit` fed its own alert; TCP's repeats starved a strict modem; a flapping line got a train in every slot; and the full speed after a repair drained a modem that saves many answers.

## Tests that changed

`TestAProbeHasASecondHoweverOftenTheyAreSent` is now `TestAProbeHasTwoSecondsHoweverOftenTheyAreSent`, and `TestProbesAreEvenAndWithinTheRate` waits that long before it counts.
Three known issues became limits: a collector that loses only its path, a short outage at slow polls, and an alert that outlasts a repair.

## Left

Alerts before the close could win up to 5 s. A line that loses over half its probes from the start cannot be told from a limited modem that a liar drains.
Tips cost an aggregator at most two writes a second for each collector, and that was not measured at full size.
