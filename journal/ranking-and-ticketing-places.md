# Ranking places, and ticketing them

## The problem

Only lines were ranked, so a port whose lines were all slightly worse opened nothing. [The wire format](one-wire-format.md) had room for places, and collectors had gained tests for them. This entry is about the cluster: how it ranks a place, what it stores, and which incident follows.

## Dead or degraded

A dead port must page, and a degraded one must not.

| option | why not |
| --- | --- |
| Ask the collectors for the share of loss | A page would depend on answers that are in no log, and a new leader could decide otherwise. |
| Keep the strongest p-values for dead places | Where that band begins depends on the inventory's size, which collectors do not know. |
| **Two claims a place, each with its own key** | Chosen. With four lines a place or more, there are still no more claims than lines, so the lines' m and proof serve. |

## What is stored

The first format had each place's name in the annex, at about 30 bytes. Slight loss on a whole network of 2 million lines would have put 1.3 MB into each window. A cap would have made tickets come and go.
The inventory never changes a port's id or gives it to another, so the annex now has ids, at 2 bytes an alert. Names are looked up for the answer and for the digest. No window had been decided with the first format.

Collectors know a place by a hash of its names. The leader keeps no table of those: it hashes the places of just the committees that back one. That needs no care after an edit, and a committee cannot speak of another's place.

| at 2 million lines | rank, on the set's path | tracker, off it |
| --- | --- | --- |
| No place alerts | nothing is read | 4.5 ms |
| 11 ports for the rank, 40 for the tracker | 0.5 ms | 4.8 ms |
| All 41,666 ports | 44 ms | 344 ms |

Those are single runs of `go test -run - -bench 'Rank|DegradedPorts' ./internal/model/pooled ./internal/model/incident`. The last row is not a storm's cost, since collectors leave out places whose lines are clear faults.

## Incidents

**A dead place is read as an alert of each of its lines.** Grouping, silences, the policy and the wait for causes then all apply. Only a decisive alert counts: 48 weak ones in one port would have passed for strong evidence.

**A ticket does not hold its lines.** Every other incident does, and a line is in one at most. A degraded port would then have hidden a line that broke in it. So tickets are a list of their own, which some 40 loops over incidents never see.

**A ticket needs an eleventh of a decisive e-value.** By Markov's inequality, 43,750 places in 8,640 windows then give about one false ticket a day. Opening at the first alert would allow nine.

## What went wrong

- **I took a node's alert to be of all its lines,** and wrote rules for when its ports explain it. But collectors pool each line once, so a node's alert is only of the lines that no port's covers. The ticket would have named 960 lines for 10. The rules went.
- **The collectors' proof had a gap,** which a second reading found. Evidence decayed by a share that depended on when the next pair was sent, so it could freeze while it was high. It now decays by the clock.
- **The audit's first check of hidden places never applied.** It wanted a whole port in one committee, and its clusters scatter lines. It now adds up the parts.
- **A wave of 40,000 modems paged twice for one cut.** The test was meant only to confirm `--up-to`. A node was cut while some of its modems were restarting. Those stayed spared for 10 minutes, which is longer than a page stands for its place, and then counted as a spread. They now join a fresh page that has cut their port.
- **Letting faults wait for a power cut kept some waiting for minutes** where households come and go all day. The audit found that. They now wait only if far more lines have gone off than have come back.

## Nokia's causes

I looked again, and found no MIB or manual of Nokia's. Two programs by others read the same object, `637.61.1.35.10.4.1.8`. One takes 12 for a dying gasp, and the other for a line that is up. A wrong code for power would hide broken fibres, so the profiles still have none.
A third search found Nokia's YANG namespaces in others' tools, but no model or MIB for ONTs.
