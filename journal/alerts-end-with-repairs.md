# An alert for lost probes ends at a hint of its repair

**Problem.** `lab/probing` excused any alert for two minutes after a repair. Without that, up to 11% of a window's alerts were false, mostly on lines whose partial loss had just ended.
An alert stood through four usual pauses. And a member that had just lost a probe waited 26 s for its turn, while its verdict stood.

All figures are from this command, in which only a window that overlaps a fault is excused. About 15 faults stand at a time.

    go run ./lab/probing simulate --lines 300 --faults 0.08 --limited 0 --lasts 5m --warm 15m --length 35m --within 30m --seed N

[The second reading](probes-tested.md) changed when a poller's hint counts, and how long a doubt lasts.

## Options

These ran for 150 windows on seeds 61 and 62. The last column counts the alerts on faults that had been found, beside ten members who hide them.

| option | FDP, honest | `--liars frame` | `--liars hide` | alerts kept |
| --- | --- | --- | --- | --- |
| Four pauses, as before | 4.3%, 4.5% | 7.7%, 9.2% | 2.0%, 2.3% | 3,302 |
| One pause | 2.5%, 3.3% | 6.4%, 7.7% | 0.5%, 0.5% | 3,284 |
| Half a pause | 2.4%, 3.1% | 6.1%, 7.5% | 0.2%, 0.4% | 3,193 |
| Four pauses, and members keep their pace after a loss | 2.4%, 2.9% | 6.4%, 7.5% | 0.7%, 0.9% | 3,261 |
| That pace, and one pause | 0.7%, 1.2% | 4.2%, 7.1% | 0%, 0.2% | 3,174 |
| That pace, and half a pause | 0.5%, 1.0% | 3.6%, 5.2% | 0%, 0.1% | 3,095 |
| That pace, and an end at evidence 1 of a repair | 0.8%, 1.1% | 3.5%, 4.5% | 0%, 0.2% | 3,074 |
| The same, and a tip when a long delay ends | 0.5%, 0.3% | 2.7%, 3.0% | 0%, 0.2% | 3,082 |

The last row also had one of the failed changes below, which moved no FDP by over 0.2.

**The wrong guess was that hiders are the hard case.** Liars who call every line faulty are: one honest member that lingers then keeps the alert going.
Counting pauses fails there, since one chance loss starts the count again. The lull already weighs the repair, and one loss after twenty answers does not undo that.

So the alert ends at evidence 0.75. At 1, a line that is polled every 10 s had three late alerts or more. At 0.5, a line with 30% loss at a poll a minute was blind for 22% of its fault, and not 11%.

## What failed

- Capping the slow bets' evidence during heavy loss removed only 7 of 56 false alerts.
- Not repeating the verdict of a silence that had ended removed none, and called flapping lines healthy more often.
- Dropping a fault's evidence whenever its doubt ended let a young fault read healthy. The doubt must end with most of its evidence given.
- At first the answers to excused probes counted for a repair, and their losses for nothing. Lossy lines on modems with a middling limit were then blind in 11% of windows.

## Result

These are 210 windows on each of the unused seeds 9101 to 9103. With `--faults 0.02`, about four faults stand.

| liars | FDP before | after | before, with four faults | after |
| --- | --- | --- | --- | --- |
| None | 2.2% to 4.3% | 0.2% to 0.4% | 2.4% to 4.7% | 0.3% to 0.5% |
| Frame | 6.8% to 8.9% | 1.5% to 3.4% | 7.4% to 11.5% | 1.7% to 3.2% |
| Hide | 0.8% to 1.6% | 0% to 0.1% | 0.7% to 1.8% | 0% to 0.2% |

**The price** is that a lossy line is blind in its longer pauses. Found faults lost 0.6% of their alerts, or 4% beside hiders. There flapping lines also read healthy in 598 windows, and not 548.
It is highest at slow polls beside ten hiders, where all eleven honest members must alert at once. In `audit/scoreboard --quick --seed 11`, 30% loss at a poll a minute then opened its incident after 106 minutes, and not 60. One fault of six was missed.

## Slow polls

One lost poll in five needs about ten losses for an alert, whatever the test, since a healthy line may lose one in a hundred. But the line read healthy until its fifth. It is now blind from its third.
On that seed, with a poll a minute and no liars, the share of a fault that read healthy fell from 18.6% to 8.5% at 30% loss, from 9.1% to 5.1% at 60%, and from 19.5% to 10.5% for a minute's outage in every five.
The first try took in plain outages too. That delayed a dead line's incident by a poll, and left it blind for 27 polls after its repair.

## Left as it was

- **A modem that turns strict unnoticed.** Checking every silent modem with a train halved its false alerts, from 166 to 88 on 60 lines. But a dead line then alerted after 27 s, and not 17, and got nine times the pings.
- **A modem that counts its answers over a long period.** After a minute of real loss, the committee's own speed keeps it faulty. With 21 members, one that answers 100 in each 10 s alerted in 99% of the later windows, and one with 300 a minute in 63%.
  No train or volley is large enough to find such a limit. Only a rest of the whole committee can tell it from a flapping line, and that would blind real faults for minutes each time. It was not built.
