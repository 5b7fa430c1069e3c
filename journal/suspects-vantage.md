# A collector that can reach what most cannot

**Problem.** When three of five pollers could not reach one line, the other two were named as hiders. Their reports are the same bytes as a hider's of that line.

**Options.** Only the last was built.

1. Ask for a wider majority. Four of five can lose a line too.
2. Ask for three lines. One lost path can hold hundreds.
3. Ask for three separate faults, with none reported in between. Faults are separate if they begin over two polls apart, or if three quarters of the committee see them.

**Chosen: 3.** A hider that lists nothing at all is still named for one fault, but its peers' faulty lines no longer count as what it should have listed.
One that reports some faults is not named. It is a minority, so it hides nothing.

| `lab/incidents suspects --watch 30`, worse of rho 0 and 0.9 | before | after |
| --- | --- | --- |
| hide, seed 52 | 1,191 of 1,200 | 1,191 |
| hide faults only, seed 52 | 1,114 | 1,103 |
| hide faults only, seed 7208 | 1,191 of 1,196 | 1,191 |

**One owner.** Once each report went to one aggregator, a collector that could not reach its committee's owner was named silent, and a flooder there went unseen.
The aggregator with most of a committee's reports now asks the others for the rest before it scores a window. That is one call to each peer in a window.

**Flooders as witnesses.** A simulated cluster (seed 10061) had three flooders in a committee of seven. With them, one honest poller's own
trouble made a majority, three times over, and an honest peer was named. A fault now counts as missed only if it has a majority without that window's flooders.
The table above is unchanged by that for seed 52.
