# Raising the committee size

## The problem

k was fixed at `init`. A fleet that starts with 100 collectors gets k = 11. `quorvet plan --collectors 12000 --lines 2000000` gives that size a
chance of capture of 27.3% at 12,000. The only way out was a new cluster, without the history.

## Options

| option | why not |
| --- | --- |
| Deal everything again at the new k | Every line meets new collectors in one step, so every present fault is learnt as normal. |
| A k for each committee | The rule, the tally and the audit all take one k for an epoch. |
| **Add seats to every committee, a few in each step** | Chosen. Lines keep the collectors who know them, and every epoch still has one k. |

The members for the new seats are spares, or come from committees that are closed first, all at once so that no line moves twice. A closed committee
keeps its index and must have k seats, so its new ones are marked by made-up retired collectors. That is untidy, but no reader of an epoch had to change.

An older build would have taken such an epoch for an ordinary one, and indexed past the end of a committee. So it has its own format version and its own
kind of command, which the leader uses only once every aggregator knows it.

## What it showed

At 2,000,000 lines and 12,000 collectors, from 21 to 23, with a warm-up of 20 s: 176,850 lines moved, and none of the 26 windows that were scored was deferred.
The simulated fleet always has some 2,500 faults, and after four minutes 1,145 of them still held the closing committees open. `changes --force` ended it in two minutes.
A fleet with lines that are always broken must repair, accept or force them, as for a rotation.

It also exposed two old mistakes. The leader and `status` both counted the seats of closed committees. With over half of all committees closed, the leader
would have taken the fleet for silent, and awaited the gone for ever.
