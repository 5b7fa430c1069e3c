# Short outages on a new, lossy line can stay blind

One line in 60 stayed blind in a run after [the last fix of pings](pings-what-one-silence-costs.md), and had alerted before it. So that fix was suspected. It is not the cause, and the bug is open.

These are 21 members in simulated time, with outages of 6 s in 20 for 12 minutes. The lines are those of `access.New(400, Mix{}, seed)` that lose over 2.4% when healthy, from the seed 9 on.

| outages begin after | lines | never alert, before | after | median seconds, before | after |
| --- | --- | --- | --- | --- | --- |
| 2 minutes | 686 | 10 | 10 | 220 | 200 |
| 25 minutes | 268 | 0 | 0 | 240 | 210 |

Of 480 lines with any healthy loss, all alerted within 330 s. Which lossy lines stay blind differs a little between the builds.

**Cause.** Two such lines were traced. About half of the members had no good first train, most likely through a harmless burst, and probed as for a strict modem. Their next trains came up to ten minutes later, and met the outages. The other members found the loss, but were no majority.

**Not tried.** A member could repeat a spoilt first train at once. But the members' trains would then meet, which is what silences modems that count.

**Test.** `TestKnownIssueShortOutagesOnANewLineWithBurstsCanStayBlind`.
