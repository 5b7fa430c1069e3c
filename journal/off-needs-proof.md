# Off needs proof, and time down is a hole

## The problem

Testers found 20 ways in which a line was wrongly called off, or a power cut paged. [The first design](off-is-not-faulty.md) made causes a layer over the test: it tested and learnt everything, and took the verdict away afterwards. It kept one word for each line, and saved nothing.
So what was tested in the dark came out when the mask lifted, two sources overwrote each other, and each restart guessed afresh.

## The rules now

They are in `collector/detect/down*.go`, and [the manual](../docs/reference/causes.md) lists them.

- A line's downtime is followed before the window's tests, sample by sample in the order of their own times. Live windows, forecasts, owed reports and `backtest` share that one step.
- Its time down is a hole. A sample in it moves only its series' clock, and the series keeps its last verdict.
- Each series that gives a cause has a word of its own, which counts for one outage, and never beside a sign of life.
- A lost poll is a third condition, which begins and ends nothing.
- The downtime is saved, logged at each turn, and handed over.

## Options

| question | option | outcome |
| --- | --- | --- |
| How to leave samples out | Drop them. | By reading: the series then looks stopped, so its line is blind until the next slow poll, and a counter takes a rate across the gap. |
| | **Pass over them, and keep the verdict.** | Chosen. A fault from before stands, with no rule of its own. |
| Pings fail a poll before the cause comes | Hold them back until then. | That delays every real cut. |
| | **Test them, and take that back.** | Chosen. The series forgets the evidence of its present trouble, unless that began before the line's last sign of life. |
| What a loss of signal leaves out | Probes too, as for power. | By reading: if the state's poller then stops, an alerting line turns blind. |
| | **Only levels.** | Chosen, and for any line whose links are all down: light held the alert just as long where no cause was polled. |
| Keeping a cause that is sent once | Treat it as a state that is sent on change. | By reading: an old one is then dated to the present, a relay that lacks it blinds its line, and Kafka is read to its start. |
| | **Log it, and the downtime at each turn.** | Chosen. The cause alone is not enough: its replay would hide a cut that followed a return. |
| Handing it over | A mark on the link's anchor. | A line may have no link, and marks have one bit left. |
| | **An anchor of no series.** | Chosen, as for shared addresses. No format changes. |
| Many hang-ups | Make them alerts. | A collector does not know the ports, and each household would get a ticket. |
| | **Off, and the tracker asks.** | Chosen. It takes a majority of the committee, so liars cannot page. |

## What went wrong

- **The random test failed on 61 of its first 200 plants,** after a first round had shown that it must allow a blind window as pings begin to fail. All 12 cases that I had run by then passed. Most were a second link, such as a session, whose poll was taken for the modem's. Others were a lost walk that let `Lost-Carrier` end a power cut, or an old cause count.
- **On 700 plants, 13 more failed,** most just after a crash, and then 3 of 1,000. The saved series said down where the logged downtime said back.
- **Checks of moved lines stood still in every hole,** so a repaired cut was blind for 60 polls at its new collectors. They now do so only without power.
- **An upgrade revived an old cause for five windows.** The test that loads a file of version 11 found it.
- **A series that takes no fault from a cut is no longer renamed by it.** An interface that came back under a new name was blind for a warm-up, until the rule for renames knew of holes.
- **An accepted cut alerted again for its light,** which had never been tested dark and so had nothing to accept. I found that by reading, as I did graphs that showed a dark line's last good light.
- **Off lines held up a move for good,** once their new collectors called them off too. The case on real processes timed out.
- **ZTE's -80 dBm was taken for a failed reading** beside a live state. It is a measurement of no light, and stays a fault.

## Measured

`TestNoPowerCutAlertsAndNoRealCutReadsOffOrHealthyWithAnyPollsSourcesAndRestarts` plays ZTE, Huawei and RADIUS lines with random polls, pings, light, traffic, lost walks, restarts and crashes. The old code fails all of its 24 plants. With `-plants 1000`, all pass now. I mended what those same plants showed, so they are no unused seeds.
It has one detector and no cluster, so it plays no moves. After a crash inside a trouble it allows what the lost polls had shown to be found again. A second developer reviewed that allowance.

`audit/scoreboard/compare b0b2f29c --quick --seed 78412 '^link|^light|^dsl|^counter|^ping-dead'` found no p-value changed in 72 rows. That shows only that other lines are untouched: no story of the scoreboard has a cause, or a link that falls with its levels.

`go test -run - -bench Fibre -benchtime 120x ./internal/collector/detect` times a window of 3,500 Huawei lines. These are milliseconds, from alternate runs on one core of a busy machine:

| lines | before | after |
| --- | --- | --- |
| Polled each window | 5.4, 9.2, 6.9 | 6.9, 15.5, 7.1 |
| The same, all off | 10.2, 13.7, 10.5 | 11.2, 17.9, 7.5 |
| Polled each minute | 4.0, 4.4, 4.2 | 3.1, 4.1, 2.2 |

The machine's load was near 100, so only the directions count. The first row is slower in every pair, and the last quicker.

Lines with a cause can now rest between polls, and samples in a hole skip their tests. A line that is polled in every window pays for a second look at its series.

## What it costs

- Baselines are version 12, and the state log has a new row.
- A cause that is sent once waits for a sync.
- A cut line's reasons name its link and probes, and no longer its light.
- A collector that has just started needs three polls to know that a cause is polled.
- A real power cut that joins a live incident of hang-ups is part of its page.
