# Sites

## The problem

A committee's owners were the first three aggregators by rendezvous hashing, wherever they stood. With nine on three sites, a lost site held both copies of the reports
of one committee in 12 (3/9 × 2/8), and all three links of one in 84. Those collectors had to find new aggregators while the window waited.
`init` gave the first five aggregators a vote, so a list in order of site put three of them at the first. Nothing told an operator whether a restart would stop the cluster.

## Where a site is kept

| option | why not, or what it gave |
| --- | --- |
| In the log's own list of members | The guard at a start compares those lists, and `members.json` stores them. A label would have entered the proof, and giving one would be a change of members. |
| In the state's list of aggregators | The leader copies that list from the log's every second, and could undo a site that was set meanwhile. |
| In `cluster.json` alone | Two aggregators with different files would disagree on who owns a committee. |
| A map in the state, with one command (chosen) | Backups have it. It takes its turn with the changes of members, so a late attempt is refused. A new aggregator's site is committed before it is added. |

`cluster.json` has the sites too, but they count only for aggregators that the state has never listed: a new cluster's, and those that a restore brings in.

## The owners

| option | why not, or what it gave |
| --- | --- |
| Rank the sites, then the aggregators within each | Each site gets a third of the merging. With 2, 2 and 1 aggregators, the lone one does 1.67 times its share. Giving sites moves most first owners. |
| Keep the ranking, and let each site have its turn before any has another (chosen) | The first owner stays, so merging is as even as before. With no sites, nothing changes. The same function chooses the voters. |

Over 6,000 committees, reports and copies are within a tenth of an even share on equal sites, and within a quarter with 2, 2 and 1.
Links cannot be even there: three owners at three sites give the lone aggregator one from every collector.

A list of aggregators that only merge could be given to the same function. It knows nothing of votes.

## Safe to stop

We expected two conditions: that a majority is left, and that enough are left to answer the voter when it starts. They are one.
The guard needs a majority and one more, and the starting voter is that one. So a voter may stop if the others at work are a majority.
One that is catching up, cut off, stalled or about to be repaired is not at work.

The same sum gives `init`'s warnings. Seven voters on three sites leave four, which is a majority with none to spare. Five voters on five sites do as well as nine on three.

## Runs

The window's code needed no change for sites. In a simulated cluster with 80 ms of round trip and every line faulty, a calm window took 224 ms.
The one in which the leader's site crashed took 380 ms, and 562 ms if it fell silent. The next leader's restart cost about the same.

With real programs, each row ran once. Nine aggregators and the fleet shared 7 cores over loopback, on a machine whose other cores were overloaded. A tenth of the collectors lied.

    quorvet demo --lines 2000000 --collectors 12000 --window 10s --source p-values --regions 25 --windows 18 --aggregator-cores 2 \
      --sites 3 --voters 9 --kill site --storm-every 1 --storm-share 0.1 --address-changes 25

| the site | losses, each with a restart | deferred | clear faults found | median and worst window | an edit's p99 |
| --- | --- | --- | --- | --- | --- |
| Crashes | 3 | 0 of 18 | 100.00% | 275 and 795 ms | 3.3 s |
| Freezes (`--hang`) | 3 | 0 of 18 | 100.00% | 321 and 783 ms | 2.9 s |

We have not looked into where those edits waited. Nothing has run with real distances between the sites.

## Wrong guesses

- We took readers to need no change. But the client asked at most three replicas at once, a number chosen for five voters. If those were one silent site, it waited for their timeouts.
  No run showed it, since the demo deals addresses to the sites in turn, and a carrier lists them site by site. It now asks a third of them, and two more.
- The demo's first runs with `--hang` made one kill and no restart, and still passed. It was waiting for the frozen site to serve. The count of restarts in its result showed that.
