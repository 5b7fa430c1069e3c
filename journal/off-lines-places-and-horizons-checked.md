# Off lines, places, relays and horizons, checked on real processes

A model that wrote none of the product made [a list of its promises](promises-and-their-rules.md), and added the rules that `audit/outside` lacked.
That load had never switched a modem off, dimmed a port, read an annex, or made an edit large enough to be built in steps. Its liars could not speak of off lines or places. No collector stayed away until the horizon, and no rule said what a relay's failure must cost.

## What was added

There are 53 new rules. `tamper.py` spoilt a record for each, and each noticed. A build in which a minority could call lines off and places faulty broke N3 7,287 times and P1 540 times, in 109 windows. That also shows that the liars' new reports are taken.

The horizon is at least 5 minutes, so it fits in real time, and nothing new is simulated. `campaign.py` runs everything side by side.

## Finds

| what | how it showed | now |
| --- | --- | --- |
| A household that had been off was a clear fault, and got a ticket, if its off samples and its return were tested in one window. | Five lines after a relay had been cut off for 13 s, and others after cuts of 3 s and a collector's restart. Writes that a poller held up for 8 s repeated it, with no relay. | Fixed |
| After 30 of 80 lines had lost a harmless 1 dB, a line that lost 12 dB alerted for 2 to 16 polls, and was then blind while its fault lasted. | Only as a cost that the checker allowed: 414 of 433 windows of lost light were blind, and none of 347 without the ports. It is now the rule D14. | Fixed |
| `quorvet alerts --follow --json` leaves out `off_lines` and `place_alerts` at 0, and the API's record has them. | `views.py` broke in every window. No value was wrong. | [Fixed](record-check-second-reading.md) |
| A leader that is cut from a merger, while two more are down, hands over the lead. | `no-election`, with simulated seed 68319001. The product means to do this, and the rule does not allow it. | [The rule was wrong](record-check-second-reading.md) |
| An edit that was confirmed a second after a restore took effect in the fourth window, as its answer said. | `in-force`, with the same seed. It wants the third, and the manual says "a few". | The same |

I first blamed the second find on the -40 dBm of modems that are off, and then on two dim ports. Neither repeated it. Running the load with only households, and with only ports, settled it.

## Results

Each run had about one core, on a machine that was otherwise busy. Seeds are those of `campaign.py`.

| build | seed | runs | broken |
| --- | --- | --- | --- |
| 684d027f | 681 | `horizon`, `horizon-outage`, `places`, `mergers`, `three-relays`, `false-poller`, `clocks`, `restores`, `members`, `views` | The first and third finds, and P3 and C1 as below |
| d37e80ec | 682 | `large-edits`, `every-fault`, `one-relay`, `three-relays` | The first find |
| 2a7fa27e | 683 | `horizon-committee`, `clock-jumps`, and 2.7 simulated hours with every feature | The last two finds |
| 6af2d509, with both fixes | 682 | `one-relay`, `places` | None. Lost light was only blind in 34 of 1,455 windows, all in the run whose relay fails. |
| 6af2d509 | 684 | `storm` | None |
| 2a7fa27e | | 2.3 simulated hours with households and ports, from seed 68320000 | None |

`relayed_states.py` passed twice, with 7,738 cases of a link that was down. The campaign has not been run whole, for want of cores, and `modems` not at all.

Addenda behaved as the manual says. With one honest member of each committee away for 360 s, beside two liars, each waited until its horizon and ended within 15 s of it. Faults from before that were lost, on incomplete lists. A whole committee that was away for 330 s lost none.

## Where my rules and loads were wrong

- H1 wanted every addendum open until the horizon. A flooding liar's answer can prove all its faults sooner. It now objects only to one that ends without them.
- P3 counted a retired line among a port's five, and so wanted a ticket where half of the lines had a fault.
- Incidents cannot hold a fault that is yet to reach an addendum. The rule on open incidents left out a committee's cut for that reason, and now leaves out the new cut of a minority too.

I also blamed the load for two faults of the product, which [a second reading](record-check-second-reading.md) traced: blind faults in `three-relays`, and alerts that outlasted a repair in `relayed_states.py`.

## Left

- `oncall.py` gave no verdict in 640 s. Sixteen lines that had failed twice were still blind 4 minutes after their repair, and it waits 15. It is no part of the campaign.
- Two fifths of dead probed lines' windows were only blind in `every-fault`, which often stops probers. No rule tells which of those were needless.
