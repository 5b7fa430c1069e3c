# Habits, bursts and the new blind rule, tested

This is a second reading of [habits and repairs](habits-and-repairs.md) and of [idle series](series-with-no-sample.md).

## Faults that a habit hid

`quorvet detect` read eight days of margins, polled every 5 minutes, with faults that came daily from the third. Before habits, each alerted every day.

| the daily fault | with habits | now |
| --- | --- | --- |
| The margin falls to 0 | Blind from its fifth day | Alerts. A lost signal is no habit. |
| It lasts 72 minutes longer each day | Blind from its third day | Alerts once it outlasts its first two days by 90 minutes |
| It is 1.2 dB deeper each day, or a link goes down, or a delay rises by 400 ms | Alerts | Not changed |
| It comes at its usual hour, and stays | Alerts once the usual hours and their slack are over | Not changed |
| The margin falls by 9 or 19 dB for two hours, or by 9 dB for eleven | Blind from its third day | Not changed. That is the stated price. |

On seed 61207, the two fixes changed no count of false incidents or missed faults, and no FDP, in the 48 rows of margins, light and delays.

## What liars gain from the blind rule

Liars alone blind no line: a test now tries every mix of ten members' lies. But ten that send no data used to need an honest p-value of 1e-12, and now one of 1e-3 will do.
A scoreboard whose liars were changed to send no data measured that, with `--quick --polls 5m --seed 5150`, on margins, light, errors and pings.

| | old rule | new rule |
| --- | --- | --- |
| Healthy lines that are blind, in a million | 197 | 636 |
| Of those, lines that each member pings by itself | 22 | 459 |
| Faults' time that reads healthy | 15.3% | 10.0% |

So the rule stays. Lines with one shared poller hardly changed, and each liar fewer takes one more weak honest p-value. Lines that collectors probe were not measured.
The rule is wider than it need be: one p-value of 1e-3 and ten strong ones make no candidate. A bound on the merged e-value would blind fewer, and was not built.

## Bursts

In `quorvet backtest`, uneven bursts of 6 to 5,000 errors opened incidents on the same lines as before, at polls of 10, 60 and 300 s. At 10 s one opened 19 minutes later, and three others under 2 minutes later.
Bursts in one poll of 8 or 20 opened none in 400 polls, with either build.
Bursts on an exact beat were called a limit. Blindness would end their false alert, so they are a known issue.

## Stored baselines

Real collectors of formats 9 and 10 were upgraded with four faults under way, then restarted and killed. Each fault was blind for the one window of the restart, and then alerted.
With two of three files damaged, all four alerted again within 8 windows, and none read healthy.
Of a file of format 11, a flipped bit in any byte and a cut at any length were refused. 1,500 changes under a correct checksum caused no panic in loading.

An upgrade that adds a config key still notes every level for a day. The file has only a hash of the old config, so skipping that would lose the undo of a config that is changed with the upgrade.

## The scoreboard

`go run ./audit/scoreboard --quick --lines 192 --polls 1m,5m,15m --seed 61207`, before the two fixes, gave an FDP of 2.0% with no liars, and 1.9% beside ten that hide faults.
