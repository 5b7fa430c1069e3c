# Mergers, sites and changes of voters, tested again

Real programs ran, each in its own network. Every window had clear faults, and one of each committee of three hid them, so that a single lost report lost a fault.
Each machine had its own copy of its folder.

## What held

- Seven runs of `audit/outside/members.py`, of 5 minutes each. They add, promote, remove and replace aggregators. Meanwhile the command, the leader, the newcomer, a site, the mergers or all are killed, paused, cut off, wiped or rolled back.
- `load.py` with nine mergers and two liars in five, through 27 failures.
- Twelve rounds of four commands at once. Some were refused, and each that succeeded had its own index.
- `vouch` after a power cut with a site lost for good, and the replacement of that site.
- A restore from before a voter's replacement, and one from before twelve mergers that were then gone.
- Nine voters less a site, wiped one after another as `safe_to_stop` allowed.
- Replacing the voters and removing all mergers while a committee was cut off.
- All aggregators' clocks jumping 40 s ahead, or 30 s back.

## What broke

[The last collector to find an aggregator lost its faults](bugs/mergers-return-loses-faults.md). Only a sweep of outages from 8.4 to 14 s showed it: the random runs drew from five lengths, and none was near the cutoff.
[Mergers](bugs/merger-misses-new-voters.md), [followers](bugs/reader-misses-new-voters.md) and [crashed collectors](bugs/crashed-collector-forgets-new-voters.md) lost a cluster whose voters had all changed.
[`safe_to_stop`](bugs/safe-to-stop-ignores-cut-link.md) ignored a cut link.

## Not explained, and not run

In one of the seven runs, a paused voter ended with nothing in its log, in the seconds in which the shell that had started the run exited. The same seed did not repeat that.
Ten clusters on three cores starved each other, and those runs were thrown away.
Not run: probing collectors, joins and moves across changes of members, hung disks, and more than twelve mergers.
