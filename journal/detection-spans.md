# A counter's rate over spans

**Problem.** Rates were taken from poll to poll. A stale poll was a rate of zero, and three mechanisms made up for that: `stale.go` for a single one,
a count of leaps for a cache within a window, and `beat.go` for a longer one. Four wrong answers remained, each with an expected-to-fail test:
a fall to a tenth amid stale polls, a rise to a few errors a poll, a dead line's stray errors, and two wrong rates after a gap.

## Options

| option | what happened |
| --- | --- |
| A declared span of a minute for every counter | Not built. A warm-up is 20 spans, so 20 minutes in place of 200 s, and a gross fault needs two spans. Ending a span early makes a burst several bad samples while good ones become 60 times rarer, which breaks the stated 1%. |
| A second series over spans beside each counter's | Not built. It doubles a series of 2,100 bytes, and leaves the false alerts of the first. |
| Repeat the last span's rate at each poll | Not built. The repeats look like slow noise, and the bound is 14 times that. |
| **A span ends at a rise, or when that is overdue** | Kept, in `span.go`. It replaces all three mechanisms. A counter that rises at every poll is tested exactly as before. |
| **Errors: a small test on minutes, beside the one on polls** | Kept, in `lasting.go`. It adds 13 numbers to a series. |

## Wrong guesses on the way

Tuned on seed 5 of `audit/trial`, stories `octets*`, `keepalives` and `any-kind`.

| tried | result |
| --- | --- |
| Spread every late rise over its pause | A cache of 10.05 s, polled every 10 s, misses one poll in 200 and never makes up for it. 1,394 healthy windows at 1e-7. A refresh is now given the benefit of one poll. |
| Overdue means the mean pause and 12 times its deviation, as TCP's timer does | `octets-cache-10s` held 72.7% of its faults' windows, not 77.6%. Without the deviation of one poll, a counter that leaps at random alerted. The longest recent pause does both jobs. |
| Learn any long pause between two like rises | Two like bursts of errors made one line in 200 a cache, with 5,284 healthy windows at 1e-9. A cache's rise must now be 1,000 or more. |
| Take rises of 20 for a cache's, as the beat did | A household's keepalive became its baseline, and its sessions alerted. The price of 1,000: a cached counter of few packets is tested poll by poll, and its stop is missed. |
| Forget the pauses at a small rise | Zeros came back on a baseline that had never seen any: p = 5e-12 on a healthy line. |
| Longer spans wherever rates jump, with or without pauses | It cured no more caches, blinded 3% to 4% more of `octets-home` and `octets-cache-3s`, and broke two tests. |

## Results

| | before | after |
| --- | --- | --- |
| A third of polls stale, and a fall to a tenth: healthy windows of 70 | over 20 | 3 |
| Twenty times the corrections: healthy lines of 50 | over 10 | 2 |
| A clean line with an error in every other poll: the same | over 10 | 0 |
| Alerts after a dead line's repair, or after two wrong rates | some, over 50 | 0, 0 |

On the unused seed 90211, none of the trial's 22 stories of counters is invalid. At ten samples a window, 99.1% of their faults are clear by the fourth window, from 94.4%.
The largest loss is `octets-cache-10s`, which holds 75.7% of its faults' windows, from 76.8%. `octets-cache-15s` has 1.4% fewer healthy verdicts, since its warm-up is longer.
On seed 7311, run by somebody else with the new profiles too, that story fell from 77.0% to 75.0%, and `memory` and `any-kind` had 1.5% and 2.5% fewer verdicts. The spans are the likely cause. That was not confirmed.
The 27 drills of errors give the same table as before, on seed 4051.

A dead line's errors are now left out while their recent minutes have under half the usual. A baseline may catch up after a gap until the series has been seen near it, and no longer for two windows.

**Bursts after a repair.** Two bursts in a row brought back a repaired fault's verdict, and the fault's evidence was kept for the next burst to add to. Neither holds for errors now.
In 36 settings (three kinds of bursts, four sizes of fault, polls of 1, 10 and 60 s; 30,000 verdicts each), repaired lines alerted 333 times before and 44 after. Lines that never failed did not alert.
The rest is a known issue.

**Still open.** A cache that is a little quicker than its polls gives one refresh or two, and never a stale poll. Its fall reads healthy unless a `span` is stated.

## Tests that changed

| test | now |
| --- | --- |
| `TestAStalePollIsNoDepartureFromAReserve` | `TestAStalePollIsNoDepartureFromAnInheritedBaseline` judges verdicts. The old one wanted a stop seen in two polls, as blindness, on a counter with one stale poll in four. The new one wants a clear fault within 30. |
| `TestOnlyARiseThatMakesUpForStalePollsIsSpreadOverThem` | Its slow cache now gives the true rate. |
| `TestACacheThatGrowsLongerIsLearnt` | It looks at the verdict, and not at the beat. |
