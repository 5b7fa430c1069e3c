# Collectors that crash

## The problem

[The audit on machines](audit-machines.md) left two findings. After a whole committee lost power, partial loss read as healthy until it was found again.
And a few lines stayed blind to the end.

**The blind lines** were in its record. Five had died between the collectors' saves at 14 and 30 windows, and were repaired before the power cut.
The saves said that they were still being learnt, and the cluster that they were faulty. So each collector waited for an improvement that had already come.
A blind window does not count towards the end of a fault, so nothing could end it. Both first guesses were wrong: no line was taken for one that never answered, and no host's cut-off was needed.

The sixth line had a false late alert while it was being learnt, from two liars and the host that was cut off. That is a wrong majority, but it led to the same wait.

## What was built

`go run ./lab/probing crash` kills three real collectors with SIGKILL, 100 s into faults on 32 of 64 lines. Half are repaired while they are down.
These are single runs on a busy machine, with eight lines of each kind. Windows count from the crash.

| crash | lines | before | after |
| --- | --- | --- | --- |
| After the warm-up | 30% loss | **Healthy for 1 to 3 windows** | Blind for 3 to 5, then alerting |
| | Repaired | Healthy | Blind for 6 or 7 |
| During it, as in the audit (`--healthy 150s`) | 30% loss | Blind for 2 to 7 | Blind for 0 to 4 |
| | Repaired | **Blind for all 45** | Blind for 9 to 11 |
| With empty disks (`--healthy 220s --wipe`) | Dead | **Blind for all 45** | Blind for 1 |
| | 30% loss | Blind for 3 or 4, and once **healthy** | Blind for 3 to 6 |
| | Repaired | **Blind for all 45** | Blind for 6 or 7 after an outage, and 33 after loss |

| change | what it stops, by a test that failed first |
| --- | --- |
| After a start, a faulty line has no verdict until it is clear again or calm for 60 polls | Partial loss reading as healthy. |
| The time since the last save is not the line's silence | A fall of 3.5 dB being taken for drift, for good. |
| A save follows at once when a doubt moves on | The audit's blind lines, with current disks. |
| A fault that alerts twice in a row is handed over at once, not after 32 windows | The same with old or empty disks. |
| A line that was well again after one run of alerts is learnt afresh. So is a dead one that answers. | A chance alert or a repair leaving a line blind, where no baseline is left. |
| The other metrics' baselines are handed over too | A second fault on the line being learnt as normal. |
| A step waits for 22 of the present committee's slowest polls | A move losing faults on a metric that is polled every 20 minutes: 13 of 19. The step now takes 2,655 windows, not 50. |
| An heir pairs a metric's several series by level | A false alert for good, when its feed has them in another order. |

## Options that lost

None of these was built.

| option | why not |
| --- | --- |
| Doubt every active fault for 32 windows | Too long at one probe a second, and too short at one in ten seconds. There 25% loss read as healthy for 58 windows after such a trial. |
| Let any outlier through meanwhile | A p-value of 1e-4 is no alert, so it reads as healthy. Waiting for 1e-12 costs 30% loss about three windows of blindness. |
| End a doubt after a time | It would learn every standing fault as normal. |
| Hand over at the first alert | Stray alerts, about 20 a window at full size, would use up the questions. |
| Ask again at once after each relapse | Faint faults flicker, so the questions would never stop. It also misses a second fault that overlaps the first. |
| Keep every line's baselines in the log | It would save a fault that begins while a wiped committee is learning. It is an estimated 100 MB, to be renewed as levels drift. |

`series.unwatched` stays. It covers a line that dies just before a crash and has never alerted, of which the cluster knows nothing.

## Random crashes

`TestCrashesHideNoFaultAndBlindNoLineForGood` breaks and repairs lines at random, and restarts most or all of a committee eight times, with current, old or empty disks.
It found the second faults, which no earlier test had. [An earlier entry](active-faults.md) had refused to hand healthy metrics over, as they would be months old. But they are renewed every 384 windows.

It then found that an answer from collectors that are still warming up covers only the first fault. Such an answer is now asked for again, and does not vouch for a relapse.

Last, two runs in five handed over a level that had been learnt during a fault, in the warm-up after a wipe. The line had been repaired since, and then failed again.
A line that has relapsed is now asked about in every turn, which leaves 32 windows for that in place of 384. The test excuses those lines, and no others.

One run in 40 then had a fault that began late in a warm-up, and had widened its own baseline. The heirs could not find it, and called the line healthy after their trial.
A trial now goes on for as long as the level is nearer to the fault's than to the baseline.

## A second look

The test had never asked that a new fault be found. When it did, every one of the first four runs missed a collapse long after a wipe.

| finding | change |
| --- | --- |
| A level that fell in windows 9 to 14 of a warm-up widened its bound, and the end of its run was learnt as that of a healthy burst. With 5% of 200 lines so, a 14 dB fall on another line took 53 to 92 windows; with 30%, up to over 120. | A run teaches nothing if the series is still at its new level. Each case then took 1 window. `audit/trial --seed 77` differs in one case, by 2 windows of 5,800. Ignoring runs of over 60 samples gained nothing. |
| Relapsed lines were sampled with all the others, 16 a turn, so one went unasked for 51 windows. | They are always candidates. |
| An heir called a line healthy whose inherited noise was larger than its fault. | A move of a tenth of the level counts too. |
| A chance alert just before a wipe left a line blind, once in 17 runs. | None: see below. The test excuses that story alone. |

Not fixed: a fault that is repaired during the warm-up is still learnt as a burst, and 30% loss that began 17 windows after a wipe once read as healthy for ten windows.
So after wipes the test sets a time limit for dead lines only.
Two rarer stories still fail it, with causes unproven. A second fault, six windows old at a wipe, read as healthy; perhaps its spare baseline had not been agreed.
And a line that had collapsed in a warm-up went on alerting after its repair.

## What no rule can do

If a fault's baselines are lost within about four windows of its first alert, its level may be the fault's or a repaired one's. The line stays blind, with its incident open, until it improves or is accepted.
With wipes about 35 windows apart, 30 of 236 lines ended so, before early answers were asked for again.

## The drills

[They had been loosened](late-drills.md). A blind line is now excused only if the prompt reports left it open, and in at most a tenth of the windows.
A chance alert excuses one only if the line was not seen well afterwards, or alerted on and off.

## A third look

Run 50 times at once, the test showed two more ways for an heir to call a faulty line healthy.

| finding | change |
| --- | --- |
| An heir with only spare baselines watched the limits for 6 windows. A second fault in a level takes up to 13 to find with a new collector's pool. | Any inherited baseline has its trial of 32 windows. A line that was repaired meanwhile is blind for that long. We first did this only after a relapse, and a second fault with no gap got through. |
| A faint fault alerted in the cluster, but no one collector called its metric alerting. Its level was then not watched in the trial. | A level that is off by more than its noise and a tenth is watched too. Counting moves for the better left 3 lines in 54 runs blind for good. |

## A fourth look

One run in 16 still failed. Three seeds were replayed with each collector's state printed.

| finding | change |
| --- | --- |
| An early answer vouched for a line that went from one fault to another with no well window between. The heirs watched only its limits. | An early answer vouches for a faulty line only if it was well again after one run of alerts. |
| With that alone, such a line is blind for good, since its collectors were warm and nobody had asked them. | Early answers are asked for again every 4 windows. These polls give way to all others, and commit nothing while the answer stays early. |
| An heir that had had no sample yet answered that the line had no levels, and did not call that early. It stood for the next fault. | A witness with no baselines answers early for its first 20 verdicts. |
| A line came back from an 11 dB fall about 0.1 dB under a young baseline. It began to rejoin, was just out of reach in the next window, and alerted for good. | A repair may leave 5% of a fault, up to four times the old reach. A series that is rejoining need only stay near where it came back. |

Two first guesses were wrong. `needsNone` had no part, and an inherited baseline rejoins just as a collector's own does.
The wider reach is capped because 5% of a probe's timeout is more than most round-trip times. It does not widen a tolerance.

The price of the first change: if a committee is wiped while it is still learning a faulty line, and the line is repaired before its heirs find the fault, it stays blind until it is accepted.

The three seeds then passed 4 runs each, where 5 runs in 9 had failed. `lab/detectors night --lines 200000` alerted in 1 window of 200.

Of 140 random runs, 139 passed. **Not fixed:** in the other (seed 6484320875007014146, 2 replays in 6), a line was dead for over 450 windows, and its spare baseline was never renewed.
Its level drifted about 0.1 dB with no tolerance, so its heirs alerted on it after the repair. A refresh covers only 16 of a committee's faults, drawn at random every 384 windows.
[Renewing them in order, and more often](bugs/stale-spare-baseline-alerts.md), came later.

## A line that alone fell silent

After a silence of over 24 windows, a level that a series has had before is drift, and no fault. The file `unsaved` had one count for all series.
So one that fell silent after the last save was taken to have had samples until the crash, and alerted for good at another normal level.

| option | result |
| --- | --- |
| Save when a series falls silent | Not built. With flapping lines, that is a save in every window. |
| A bit for each line | Not built. One metric of a line may stop alone, and positions change with the inventory. |
| **List the series that have stopped, by a hash of their names, with their last times** | Chosen. It is 17 bytes for each, and none while all have samples. |

A long silence stays listed if the series comes back before the crash, since the saved baseline is still from before it.
All three cases of `TestALineThatAloneFellSilentBeforeACrashIsHealthyAtAnotherLevel` alerted before. `TestAShortSilenceBeforeACrashHidesNoFault` holds the other side.
