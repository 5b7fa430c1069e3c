# The scoreboard on three new seeds

The manual's figures were from older builds. These are of the test as it stands after [the fix for easing decays](bugs/easing-decay-stops-alerting.md), on 4e807e19 with only that change.
Each seed was unused, and was run once: `go run ./audit/scoreboard --seed N`, with all polls and the mix unchanged. That takes about 55 core-minutes on a busy machine. The figures are for a million lines.

| seed | liars | FDP | false lines | false incidents a day | missed faults a day | blind lines | median delay |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 78101 | None | 1.42% | 4.6 | 433 | 136 | 1,530 | 569 s |
| | Hiders | 1.38% | 4.4 | 196 | 171 | 1,502 | 577 s |
| | Framers | 2.54% | 8.5 | 12,789 | 100 | 8,359 | 548 s |
| 78102 | None | 2.17% | 7.2 | 308 | 135 | 1,466 | 588 s |
| | Hiders | 2.16% | 7.0 | 307 | 191 | 1,432 | 596 s |
| | Framers | 2.65% | 8.8 | 308 | 106 | 8,688 | 564 s |
| 78103 | None | 0.95% | 3.1 | 314 | 127 | 1,394 | 590 s |
| | Hiders | 0.90% | 2.9 | 129 | 140 | 1,358 | 605 s |
| | Framers | 1.32% | 4.3 | 342 | 95 | 8,774 | 569 s |

Every FDP is under 5%. With no liars, missed faults and blind lines are under the 142 and 3,525 with which the round began.
Seed 78101 was also run without the fix. Its FDPs and missed faults were the same, and it had 6 fewer blind lines.

## What stands out

A few incidents carry much of each total, so three seeds do not show that every seed stays under 5%.

| seed | what |
| --- | --- |
| 78101, framers | One false incident in `probe-loss` is scaled up to 12,144 a day, and 1.5 false lines. It was not traced. |
| 78102 | Half of the false lines are one line of `dsl-step`, at polls of 15 minutes. Its margin sagged by 2 to 4 dB some hours after a repair, and it alerted on and off for six hours. It does the same without the fix. Its baseline stands still for 16 polls after a fault, which is the likely cause. |
| All | A new daily cycle in a delay gives 2.4 to 2.7 false lines. It is a known issue. |
