# A fault between two polls

**Problem.** With a poll every 12 windows, a fault of 6 named a third of the honest collectors: those that polled during it as flooders, or the rest as hiders.
Their reports are exactly a liar's, so the rule needs to know something more.

| option | result |
| --- | --- |
| Infer the interval from chance outliers | Not built. A cautious test that polls often and a slow one that polls its lines in turn look the same. |
| Infer it from how sharply a majority forms | Not built. Pollers that round their interval to the clock form one at once, and frame the one that does not. |
| A setting | The default would stay wrong. |
| Each collector says it, and the median seat counts | Chosen. |

I had twice rejected the last, because it changes the wire format and a liar can claim anything. Neither held. Aggregators ignore a ping's body, and a median lies between honest claims.

**What counts among slow pollers.** Scaling the old rule from windows to polls is not enough: where brief faults are common, each collector misses some in most polls. So one line must be
passed for 8 polls while the same majority lists it. For a line that flaps at random, the worst duty makes that about 4e-10 a seat and poll; 5 polls would give 7e-6.
A flood must fill every window, since sampling one in each poll always meets the same seat's fresh verdicts. The price is that a hider of faults shorter than 8 polls is not named.

**Rivals** (`go run ./lab/incidents --rival NAME`). Honest collectors named, of 945 in `--seed 7220 --lines 175000 --collectors 1050 seldom --poll 12 --lasts 6`,
and of 220 in the framing trial of `--seed 7111 suspects --watch 30` at rho 0:

| rival | 5% of lines fail once | uneven faults | 0.3% always broken | framed, 100 weak faults |
| --- | --- | --- | --- | --- |
| `count`: any contradiction, in 5 windows of 30 | 475 | 945 | 254 | 219 |
| `median`: three times the median member's | 475 | 945 | 242 | 219 |
| `unsaid`: the chosen rule, with no interval given | 374 | 930 | 0 | 0 |
| **`shipped`** | 0 | 0 | 0 | 0 |

**Faults shorter than a window** are the same problem at one poll a window, and I had not expected them to matter. `seldom --moments 3` named up to 28 of 945. Weighing a contradiction by how long it
stands cured that on one seed, and the next named 39: a bare majority that saw a line flap three times in step, and 15 brief faults missed in 30 windows. Hence the broad majority, and the faint weight.

That cost hiders, on the seed with fewest faults (52): 1,145 of 1,200 rather than 1,146 to 1,164. A collector that lists nothing at all is now named at its first hidden fault, which gives 1,191.
That helps only against a lazy hider, so the lab also has one that reports its chance outliers. It is named 1,114 times; asking 4 windows rather than 3 gave 1,096.
