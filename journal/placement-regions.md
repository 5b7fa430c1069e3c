# Regions and whole nodes

**Problem.** Every committee had lines from everywhere and members from everywhere. With five regions that reach only their neighbours, real collectors
in network namespaces left 128 of 640 lines blind with committees of 5. And every node was polled by most of the fleet: 9,765 collectors at full size.

## How even can seats be?

A committee should survive the loss of one region's collectors, so its seats should be spread evenly. But regions are very uneven, and a large one
cannot borrow two thirds of its seats from small ones. `go run ./lab/placement regions`: 2,000,000 lines, 12,000 collectors, 25 regions in a ring, the nth 1/n as large as the first, committees of 21.

| rule | committees | spares | most lines a collector | most seats from one region | most lines blind if a region is lost |
| --- | --- | --- | --- | --- | --- |
| Always even | 409 | 3,411 | 32,460 | 7 | 0 |
| **Even, until a collector has twice the mean load** | 476 | 2,004 | 6,575 | 10 | 0 |
| The same, until 1.2 times the mean | 520 | 1,080 | 4,122 | 13 | 519,360 |
| Every collector sits | 569 | 51 | 3,840 | 16 | 519,360 |
| No region reaches another | 558 | 282 | 4,000 | 21 | 519,360 |

Twice the mean is the least of these that keeps the largest region judged. That is so for this ring, and no law: with 100 regions at ten times the size, one region still relies on its own collectors.
`plan` says so by name. Under 5,000 lines a collector the spread never gives way, since load costs nothing there.

An attacker who picks regions needs 144 to 154 liars under the first four rules, and 49 under the last, against 2,538 at random. So the rule barely matters to that.

## One rule for dealing

The layout is a maximum flow, from regions through their shares to groups of like hosts. It does not depend on the key, so `plan` prints the very mix of each committee that `init` deals.
A cluster with no regions is one region and one share, and gives the old figures to eight digits. The old rounds of dealing, and the old count of committees, are gone.

| for changes | verdict |
| --- | --- |
| Deal afresh, in one step | No old committee is left to hold a line back in, and every liar gets a new draw. Not built. |
| Only close committees and form new ones from their members | Three committees cannot become three regional ones, since the last must stay until the others have its lines. Not built. |
| Work out the final table, and walk to it | Needs a second solver that knows hosts and doubts. Not built. |
| Fix a quota for each region, and mend seats by the shortest chain of moves | Shipped. It replaced three ways to fill a seat: the pool of spares and benched members, trades for a new committee, and the filling of new seats. |

The quotas are stored in the epoch. Worked out at each step, they could move with the work and never be met.

Planning a change, on one busy core. The times include the rehearsal of all steps:

| change | 2,000,000 lines, 25 regions | 20,000,000 lines, 100 regions |
| --- | --- | --- |
| Giving regions | 5 steps, 0.8 s | 5 steps, 11 s |
| Removing a twentieth of the collectors | 2 steps, 0.6 s | 2 steps, 25 s |
| Widening to 25 | 2 steps, 0.5 s | 2 steps, 30 s |
| A rotation | 81 steps, 1.5 s | 81 steps, 26 s |

The two slowest spend two thirds of their time searching for chains, mostly in counting a committee's members again at each hop.

**Known gap.** New seats must all be filled in one step, and a step may move only a quarter of a committee. Tight fleets were refused a widening or a new region for that.
The widening [is mended](placement-and-storage-tested.md), and the new region is a known issue.

**Wrong guess.** That chains would be cheap since they are rare. With many doubtful spares, every search fails after trying each seat against each spare, and the churn lab took 74 s where the old code took 3.
A search now opens one seat of each kind in a committee, which made it 12 s. Churn gains liars no more than before: no capture, and 6 or 7 liars in the best committee, in one fleet for each policy.

## The plan against real deals

20,000 takeovers a row, over 10 deals:

| per line | captured | planned | with all of one region too | planned |
| --- | --- | --- | --- | --- |
| 11 | 24.0% | 24.4% | 100% | 100% |
| 15 | 2.02% | 2.08% | 98.4% | 97.3% |
| 21 | 0.07% (14 takeovers) | 0.053% | 81.4% | 78.9% |

The plan takes committees for independent. They share a fixed number of liars, so where few committees matter, it is up to 3 points too hopeful.

## Whole nodes, and what they cost

`go run ./lab/placement nodes`: nodes of 960 lines, 571 committees of 21.

| lines are dealt | pollers a node | loads | nodes that the heaviest committee has lines of | nodes that it has whole |
| --- | --- | --- | --- | --- |
| One by one | 9,765 | 3,502 to 3,503 | 1,710 | 0 |
| By node and port | 21 | 2,880 to 3,840 | 4 | 4 |

A captured or lost committee costs about as many lines as before, up to a tenth more. What changes is their shape. It used to have two lines each on 1,710 nodes, so it could neither fake nor hide a node's outage.
Now it can do both, for four whole nodes, and its loss blinds them entirely. The chance of capture is the same. We took that, since no device survives 9,765 pollers.

A port is never split, even where that leaves collectors spare. We first meant to split ports in a fleet with more committees than ports, to keep old tests' loads equal.
That would have made the rule depend on the fleet's size. The tests that need equal loads deal line by line instead, as older clusters still do until `apply --regroup`.
Regrouping at the first `apply` after an upgrade would have moved every line for the sake of one.

**Wrong guess.** Filling each committee to the mean put a node of 256 lines on three committees where two had room. A node is now cut into as few equal parts as fit.

## Shared addresses

A dead line read as healthy once its address was leased to another. Refusing such a file would stop every sync from a real address pool, so the line that was given the address last owns it.

- Lines that got an address together all own it. Inventories with one gateway's address on many lines work as before, and nothing could tell such lines apart anyway.
- A later line does not join them, but displaces them all. Joining would be kinder to the gateway, and would hide a dead line for good where the first export had a stale row. Blindness is at least seen.
- A line gets its address back when no other lists it. If it stayed displaced, a line that is leased the same address again would be blind for good, since its row never changes.
- Only competing lines store an order, so it costs nothing in a clean inventory.
