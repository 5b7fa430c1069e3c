# Upgrades, split committees and a firmware wave, tested

This follows [the upgrades from each release](upgrade-from-each-release.md). Every run had real processes and Debian's Alertmanager, on three shared cores. Each was run once.

## The two earlier fixes

An upgrade from 0.3.0 with another seed passed all 57 checks, and its silenced port did not ring. A power cut whose first reports were late was one warning, and a dead port whose reports were as late paged 1.4 s after the close.

## A committee that its pollers split

Two of five collectors lied. The honest ones polled every 8 s, 3 s apart, with windows of 1 s. The table has each page's seconds after the event.

| the liars | event | before | after |
| --- | --- | --- | --- |
| Call a loss of power a loss of signal | A power cut | 1.1 for its lost gasps, 2.1 as blind | None |
| | A dead port | 1.1 | 1.1 |
| Swap the two | A power cut | None | None |
| | A dead port | 5.1 as blind, 7.1 as a fault | 7.1 as a fault |
| Either | The honest pollers drop a port | 12.1 | 12.2 |

Liars and one honest member can make a line blind, and it stays so until the last honest member has polled. They can make the lost gasps alert just as early, which nobody had seen yet.

| option | why not |
| --- | --- |
| Wait if any member calls the line off | One liar would delay every blind page by 5 minutes. And it does nothing for a dead port. |
| Wait for a fixed time | A dead poller would page late. |
| **Wait for a poll if a majority still watch the line** | Chosen. The honest members of a split committee all have samples, and those of a lost line have none. They state their poll too, so liars cannot lengthen the wait. |

It costs one more question in a window that has newly blind lines, of 300 ms at most. A port that stays split pages as blind after one and a half polls, where it took two windows.
The wait ends after 28 windows, so it does not cover slower polls. Collectors of 0.6.0 do not answer, and their lines do not wait.

## The extra rings from 0.4.0

A stop of 120 windows showed both again.

- **A fault that began in the stop rang twice.** Those collectors send their oldest reports first. Late alerts waited for a live window only while they were under 32 windows old, so these paged as found afterwards, just before the live window paged. They now also wait for 12 windows from when they come. Any reporter that sends in that order could have caused it. A second reader saw that each new leader began that wait afresh, so leaders that failed in turn could hold a page for good. Alerts that a leader inherits now wait only by their age.
- **The acknowledged fault rang more than once.** Its old page waited 15 s for a witness, beside the new page. Alertmanager then sent its end with the new page again. It now ends as the new one begins.

With both fixes, each rang once.

## A policy, and a wave of 40,000 modems

Of 57,600 lines, 40,325 rebooted within 84 s, under a silence by label with `--up-to 45s`. Windows were 3 s. Two ports were cut in the wave, and the leader was killed 10 s later.

The first run paged for 4,408 lines of a region, and then again for three faults that this had swallowed. A new leader covered only the lines that were down. Those that had just come back still counted as troubled, and a young page nearby drew them in.
My first two tests had no such page, and did not show it. A new leader now finds the onsets of those lines too.

In the second run the wave raised nothing. The port with 13 uncovered lines paged in its first window, and the port with none once its 45 s were over.
A hospital's line and a splitter paged in their first window, with their labels. A broken fibre's ticket was held for the policy's 24 s. A short reboot and a hospital that was off got none. Three bad files were refused by key, and changed nothing.

The first port's page lacked its `cause` label in both runs. Only 128 lines are asked about in a window, and thousands were down.

## What 100,000 off lines cost

The aim was under a tenth more. `demo --lines 2000000 --collectors 12000 --window 10s --source p-values --aggregators 3 --windows 5` ran with and without `--households 0.05`, in turn. Everything shared three cores of a busy machine.

| seed | median time to a set, ms | aggregators' CPU a window, s | alerts |
| --- | --- | --- | --- |
| 651 | 381, then 913 | 2.2, then 4.6 | 1,925, then 9,020 |
| 652 | 398, then 869 | 2.3, then 4.2 | 3,804, then 8,907 |
| 653 | 529, then 575 | 2.8, then 3.0 | 20,066, then 6,590 |

So the aim was missed in two pairs of three, and the third had far more alerts without. Faults go by the clock, so no pair had the same ones, and the factor is rough. All six runs passed their score.
The second run with off lines was profiled. It had no hot spot: a quarter was writes to collectors, and a twelfth was sending questions for reasons.
