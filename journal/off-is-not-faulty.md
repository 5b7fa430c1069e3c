# Off is not faulty

## The problem

On a made-up day of a fibre carrier, most alerts were households that had switched off, and most pages were power cuts. An acknowledged power cut also hid a few cut fibres inside it, since a sample of its lines' reasons could not tell those from lost dying gasps.
[The wire format](one-wire-format.md) already had a verdict for it. This entry is about who gives that verdict, and what follows from it.

## The collector

Causes are a layer over the test, and change nothing in it. Each series leaves a few signs in its line's verdict, and one pass at the close takes the verdict away from the lines that are off. Nothing more is saved: after a restart, the series' last values say enough.

| question | options | chosen |
| --- | --- | --- |
| Does a modem that is starting alert? | It would ticket every household each morning. | It stays off for up to 5 minutes, unless it reports a loss of signal. |
| Its light was last polled in the dark. | Call it blind, or leave that reading out. | Leave it out. Blind lines page, so every power cut would have paged as it ended. |
| Whose is a last-down cause? | Trust it at once, or always wait a poll. | At once if it has changed with the state, and otherwise after one more poll. |

## Waiting for the cause

Pings stop at once, and the cause comes with a poll. Something has to wait.

| option | why not |
| --- | --- |
| No verdict meanwhile | A clear fault would miss its window, and the place would page as blind. |
| Call it off meanwhile | That is wrong for every cut. |
| The tracker waits a fixed time | It does not know the polls, so dead ports would page late. |
| **The line alerts, and the tracker asks its collectors** | Chosen. It uses the questions that already fetch reasons, and waits for at most 300 ms. |

A majority must say that the cause is awaited, so liars delay no fault. Those that have already heard of the power count with them. Otherwise two liars of 21 could have paged for a power cut, in the seconds in which ten pollers had come and nine had not.
For the same reason such lines can be blind for a moment. A third of a committee can hold that news back, for under 5 minutes.

## Lost gasps

A line that fails in the same minute as its port's neighbours go off joins their power cut, if such lines are few. I worked out a binomial test, and dropped it: it needs the share of gasps that are lost, which nobody knows. "Up to half as many as went off" is a rule that a carrier can check.
A line that alerts after it was off is never taken for a lost gasp. That is what ends the hidden fibres.

## What went wrong

- **A first run on real processes turned 1,365 healthy lines off.** A first poll stands for only one window, since its pace is unknown. A line with no current series looked down, so its stale last-down cause counted. My simulated stories had all begun after two hours of polls.
- **A line with only levels stayed off for good.** A sample at the very start of a window counted as taken in the dark, and was left out, so nothing ever showed life.
- **The first full day had 9,812 single tickets.** Many were reboots that fell between two polls, and showed only as ZTE's `logging`. A code that is listed as `starting` now waits one poll.
- **Every first page came 35 to 250 ms later,** in simulation. The leader asked for the cause, and then asked again for the reason. One answer now serves both, and the first wait counts against the second.
- I found no open source for Nokia's codes, so its profile has none. The words of Broadband Forum TR-385 are known in any state.

## Measured

A made-up day of 2 million ZTE lines, polled each minute, went through `backtest` with default settings. 3% of households switch off overnight, 3% reboot, and a tenth of dying gasps are lost. Neither seed had been used before. Only lines to which something happens had samples.

| | first seed, before `starting` | second seed |
| --- | --- | --- |
| Pages for 18 power cuts | 0 | 0 |
| Of 18 cut cables, dead ports and dead cards, those that paged at their first poll | 18 | 18 |
| Other pages | 0 | 0 |
| Broken fibres with a ticket of their own | 490 of 573 | 472 of 564 |
| Tickets for single lines | 9,812 | 5,518 |

On the second seed, 113,284 outages had a dying gasp. A fault opened on such a line, by its sample of eight, 8 times.
The other tickets are lone lost gasps. While they come in the evening's numbers they are gathered in one warning, and the sixth of broken fibres with no ticket of their own is probably among them.

The day was played twice more, on unused seeds, once places had been added and lost gasps had been made to wait. Each time no power cut paged, all 18 cuts paged at their first poll, and nothing else did. Broken fibres had their own tickets in 518 of 624 and 508 of 577 cases, among 5,433 and 5,518 tickets for single lines.

On real processes: 4,096 lines of ZTE and of Huawei with a cause that lags, polled every 6 s, windows of 2 s, three aggregators and a real Alertmanager. Two of the five collectors were fed the opposite causes. Two power cuts of 300 lines made one warning. The leader was then killed, and in that second a port was cut inside the dark area, and another outside. They paged at the first and the second poll, which are the first that could bring their causes.

With 100,000 of 2 million lines off, the tracker takes 9 ms a window, and 3 ms with none (`go test -run - -bench LinesOff ./internal/model/incident`). That is off the set's path.
