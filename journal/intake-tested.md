# Slow pollers, failing disks and wrong clocks, tested

A second reading of [slow pollers](slow-pollers.md), [synced writes](confirmed-means-synced.md) and [guessed time](guessed-time.md), with real processes unless it says otherwise.

## What held

| trial | result |
| --- | --- |
| Prometheus walks an OLT in 81 s | A cut paged after 111 s. |
| 21 Telegraf agents overload an OLT, and a port is cut after 10 minutes | Blind until it alerts. The last release read healthy for 8 minutes. |
| `backtest` on 96 made-up recordings, at polls of 30 s to 15 minutes | Each cut and each stopped poller had an incident, and no healthy recording had one. |
| An upgrade from the last release's folder, stopped or killed, for 1 or 90 s | A standing fault went on alerting. One of the open window was in that window's set or addendum. |
| A poller 200 s ahead or behind in an outage | The fault was recorded in its true windows. |
| A lock that fails, or is held | The collector exits, and says why. |

The Telegraf run also showed the limit of steady walks. A second port, cut during the third walk, read healthy from that walk's end until the run ended, 7 minutes later.
To be blind there, a collector would have to be blind between the polls of every slow poller.

## What the rule on overload costs

These are a healthy link's blind windows in 80 simulated polls, before and after the rule.

| feed | 10 s | 1 minute | 5 minutes |
| --- | --- | --- | --- |
| Steady | 0, 0 | 5, 5 | 29, 59 |
| Gaps vary by 30% | 0, 0 | 6, 6 | 34, 73 |
| One poll is missed | 1, 1 | 8, 8 | 44, 74 |
| Three are | 3, 3 | 20, 26 | 104, 164 |
| The poller stops for 3 minutes | 18, 19 | 20, 26 | 32, 62 |
| It becomes five times slower | 17, 17 | 85, 127 | 425, 668 |
| Gaps are exponential | 17, 17 | 212, 261 | 1,186, 1,546 |

So a slow poller pays one interval at its start, and any poller one after a long gap. That was kept.
But on a line with no state, one hourly temperature cost 360 windows, and a metric that came in fits 1,340 of 2,160. A gap is now no sign of overload in a metric that its line can do without, if others went on. Both cost nothing.

## What was wrong

**A full disk blinded Prometheus's lines,** in 11 windows of a two-minute trial, where the last release had none. Prometheus repeats a write until it is answered, and that came only when its samples were a minute old.
A repeat now gets 400 once its windows have been reported. No window was then blind, and the alert came one window later than with the last release. A success would have been simpler, but would confirm what is not synced.
With failing syncs the blind windows fell from 12 to 1. With syncs of 3.5 s there was one already.

**A repeated write with no timestamps** was dated afresh every 5 s. In a simulation it kept a dead line healthy for as long as the disk failed. It now gets 400 after a minute.
To take it for a repeat for longer was rejected on paper: the next poll may have the same bytes, and would be dropped.

**A second poller that was 200 s ahead lost the first one's fault** in an outage, since the guess followed the busier of the two. A stamp that agrees with the machine's clock now moves with the guess.
The first try followed only series that had been tested before. It passed its test, but samples that are under five minutes ahead are tested in the end, so it would not have helped for long.

**A blip in the warm-up deafened every line.** If over a tenth of the lines fall, or their levels differ by more than the fall, none stands out. The falls were then learnt as the bursts of healthy lines, and in a simulation a later collapse read healthy for up to all 30 windows.
A young signal's fall now teaches no burst, and the collapse alerts at once. No row of the scoreboard's signals changed, on seed 31. Delays keep the problem, since their spells must be learnt. To leave out only the rises that the warm-up takes for faults saved up to four windows, and was dropped.

## Left as it is

- A crash loses the open window's probes. To log them would not do: the evidence of the windows before is saved only with the baselines.
- A poller that sends once is the same as one that polls every 15 minutes, until its second poll is due. So its page cannot come after 5 minutes.
