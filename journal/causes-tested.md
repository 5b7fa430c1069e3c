# Off lines, power cuts and the policy, tested

I read the new rules for real faults that they could hide, and played each guess through the tracker or the detector. Every fix has a test that failed first, in `incident/hidden_test.go` or `detect/verdict_causes_test.go`.

## Found and fixed

| what went wrong | why | the rule now |
| --- | --- | --- |
| A fault upstream, or on a line's second link, turned it off for as long as it lasted. | Its last-down cause was an old loss of power, and had been polled again. | An unchanged cause does not count if only probes fail, or while another link is up. |
| A cut of 32 lines beside 16 that were off raised nothing, if it was polled in four pieces. | Each piece was few enough for lost gasps. | Those already taken count again, and all leave if they are too many for their port. |
| Under `ticket_after: 10m`, a fibre that broke 2 minutes before or after a power cut got no ticket. | It was judged in every window, and after 5 minutes all onsets look alike. | It is not judged again at that age. |
| 700 scattered modems that stayed dead after `--up-to 10m` never paged. | They were too old for a surge. | A line is young from the moment that it is no longer spared. |
| `ticket_after` held the page for a hospital with a weak fault. | The rules saw only decisive alerts among held lines. | A line that pages alone is never held. |
| A power cut under `--up-to` paged. | Its lost gasps were spared, and came out together. | They join the cut though they are spared. |
| A node that stayed blind after `--up-to`, or after being off, paged 20 times. | It was no longer newly blind, so it was found port by port. | It counts as newly blind when its excuse ends. |

## What that costs

A session can outlast its modem. So with an unchanged cause and another link up, the page waits for up to 3 minutes. Without that wait, such a carrier's power cuts would page.

My first rule for pieces counted only the lines of the same minute, and made power cuts page. Each cut here is a node of 960 lines with a tenth of its gasps lost, played through the tracker.

| a port is polled over | pages before | counting the same minute | counting the whole port |
| --- | --- | --- | --- |
| 1 or 6 windows | 0 in 400 cuts | 0 in 80 | 0 in 400 |
| 3 or 12 windows | 0 in 400 | 2 in 80 | 2 in 400 |
| 30 windows | 1 in 200 | 9 in 40 | 2 in 200 |

I did not run the full day through `backtest` again.

## Left as known issues

- A power cut wholly inside an outage of the cluster can page as "found afterwards". A fix needs off lines in late lists, which is a change of format.
- If a port is polled over 6 windows or more, such a cut has about 15 tickets for its first lost gasps. It had as many before my changes.
- A gossiping Alertmanager that is out of reach is no proven limit. Its test shows that a silence does not help, and stays for that. But it builds no two worlds with one input, and its comment names a remedy that suits some receivers. The earlier test is back.
- So is the test of a few cut lines in an acknowledged power cut, which still fails where a state's codes are not declared.

## On real processes

Three aggregators, five collectors of which two lied, and a real Alertmanager had 4,096 lines in windows of 2 s. The run in [the first entry](off-is-not-faulty.md) gave the same pages again, before these fixes.
With them, 16 lines that were cut over two polls beside 11 that were off paged for their port. 96 scattered modems paged once, when their `--up-to` had passed. An off line read as off in `evidence`, `history`, `network`, `report` and `alerts --off`.

64 ways of saving a policy or a list of lines each gave the same result, or a refusal.
