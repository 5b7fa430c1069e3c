# Keeping a port's level through a pause opened false tickets, and hid a step

A tester found both, an hour after [that fix](report-port-comes-back-worse.md). The release had neither.

| case | how it showed | cause |
| --- | --- | --- |
| v3v-poller-outage-in-evening-dip-opens-tickets | A poller was down for an hour as the evening's dip began, and every port got a ticket. | The allowance for drift came from the mean of a day's changes. A port that dips is still for most of the day. |
| v3v-step-just-after-a-long-pause-is-learnt | A port came back well, and lost 1.2 dB by its second poll. It got no ticket. | For three polls, readings were held only against the old levels, at the larger threshold. Then they became the new levels. |

**Fix.**

- A pool keeps its fastest pace of the last two weeks or so, and a pause allows for 1.5 times that.
- No past foretells a first dip. So a pause that pools share allows for a tolerance an hour as well. Work on a port stops that port alone, and a poller's outage stops many.
- A pause ends with the first test that shows no step. The next poll is held against that one, at the usual threshold.

| option | why it lost |
| --- | --- |
| The largest single change as the pace | It is mostly noise, which a long pause would multiply. |
| A tolerance an hour after any pause | No splice that takes over an hour could be judged. |

**Tests.** `TestARandomPauseInAnEveningsDipIsNoStep`, `TestAStepJustAfterAPauseIsFound` and `TestAStillPortThatComesBackWorseAfterHoursIsFound`. Both cases pass, with their controls, and so does report-port-comes-back-worse.

**Cost.** One number more for each port and gauge in `places.json`, whose format stays 3. In turn, `BenchmarkGauges` took 209 to 227 µs for a poll before, and 217 to 233 after. Ports that are cut together for over an hour are judged only by their lines' own tests, as in the release.

**Left.** A port that pauses alone through a dip that is faster than any it has shown can get a ticket.
