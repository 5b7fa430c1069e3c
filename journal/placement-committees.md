# Committees, and how to size them

The guarantee needs an honest majority on every line. With a tenth of 12,000 collectors lying, the plain way, a few
collectors hashed for each line, leaves thousands of lines without one. We built the alternatives in `lab/placement` and attacked them
(`go run ./lab/placement layouts`; 2,000,000 lines; 20,000 takeovers a cell, 100 for the first two rows).

| layout | 10%: any line floodable | 10%: lines hideable | 20%: any | 30%: lines floodable | 11 who know the table | 1,200 who do |
| --- | --- | --- | --- | --- | --- | --- |
| each line on its own, 5 | 100% | 17,092 | 100% | 326,137 | 9 lines | 17,984 |
| each line on its own, 21 | 82% | 2.4 | 100% | 52,544 | 1 | 347 |
| committees of 13 | 8.8% | 198 | 99.9% | 124,634 | 2,167 | 370,531 |
| committees of 13, quorum 9 | 0.05% | 12,886 | 14% | 8,010 | 2,167 | 288,191 |
| committees of 21 | 0.065% | 2.3 | 42% | 52,694 | 3,503 | 381,786 |
| each collector in 4 committees of 21 | 0.23% | 2.0 | 89% | 52,503 | 876 | 137,478 |

At one k, every layout loses the same number of lines on average. They differ in how the loss is spread: committees
put it all in a rare event. We ship committees of 21, because only they make the promise's condition true for all lines
nearly always, and a committee is one report and one shard.

What the others do better:

- Each line on its own is a thousand times harder to attack with the table in hand, and its 2.4 bad lines would
  barely move the FDP. If the table cannot be kept secret, it is the better layout. But the promise's condition would fail in four fleets of five,
  the few lines it hides would go unnoticed, and every collector would report to every aggregator. (Our targeted attacker
  is greedy, so its figures for overlapping layouts are lower bounds.)
- A quorum of 9 in 13 resists floods best, at 62% of the load. It lets 0.64% of lines be hidden all the time, which breaks the promise about clear faults.
- Four committees a collector quarter the damage of one capture, and make a capture more than three times as likely.

Past the promise there is a cliff: see the table in docs/placement.md.

## Hosts

Our first thought was to take over hosts at random. That makes a fleet on few hosts look *safer*, since 3 of 30 hosts can
never hold 4 of 7 seats. But an attacker can see which hosts are large. So sizing gives them the largest tenth, and
treats their collectors as a hypergeometric draw. That is not exact, as a committee holds one collector of a host. With a tenth
of the hosts holding 21 collectors and the rest 11, 5,000 real deals gave a capture in 12% at k = 21 (predicted 15.2%), and
in 0.02% at the k = 37 that `init` picks (predicted 0.088%). We have no proof that it always errs on this side.

We also first spread the compromised collectors evenly over the fleet. That passed a fleet with 950 collectors on one host and 50 on their own,
where those 50 hold nearly every seat and an attacker knows it. Sizing now gives the attacker the collectors most likely to sit, and refuses that fleet.

## A table, not a hash

A hash of each line moves lines whenever the number of committees changes, cannot hold one line back, and loads committees
unevenly. The explicit table is part of an epoch that takes 4.3 MB with all its names. We first kept the key in a file on each aggregator, then moved it
into the epoch, where a rotation reaches every replica at a committed point.
