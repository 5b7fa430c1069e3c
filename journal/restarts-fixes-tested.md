# A test of witnessed starts, mirrored keys, kept connections and Kafka's dates

By a tester who wrote none of them.

## Found

All three came from these fixes.

- [A return to an old machine after a vouch changed decided windows](bugs/vouched-run-goes-unwitnessed.md). In the last comparison, three of four runs changed a window and the fourth answered 503. With the fix, none of four did.
- [A full `/dev/shm` stopped a start](bugs/full-shared-memory-stops-a-start.md).
- [The mirror had no bound](bugs/mirrored-keys-grow-without-bound.md).

## What held, on the real programs

| run | outcome |
| --- | --- |
| `load.py`, 240 s, five voters: quick restarts, old disks, cuts and pauses | `check.py` found no broken promise. |
| The same with three voters and seven mergers, in outages of 4 to 25 s | Likewise. |
| `members.py`, 300 s | No difference in 163 windows. |
| Collectors of 0.5.0 and of today, with mergers, through outages of 6 s and 135 s | Each had three connections 4 s later, and no line was blind. |
| A collector is revoked while its mergers are cut off | It had no connection 10 s after they returned. |

In simulated time, with syncs of up to 60 ms, a killed leader was replaced as soon as before in 23 of 24 tries. With syncs of 200 ms it took 0.6 to 1.8 s, in place of 0.3 s.

## Read, but not run

- Kafka's dates. A collector never forgets the cluster's lead. That matters only if its own clock stays wrong after the voters' are mended, and its stream is as far behind.
- Renewals and restores while connections are kept, and corrupt blocks on the real programs.

## The changed tests

| test | verdict |
| --- | --- |
| Two restarts beside a dead voter | Stricter: it now runs whole aggregators, with copied disks as a control. The scripted test's other starter is now one term ahead of the disk, since the old script was that of the first find. |
| `TestLimitTwoRebootsWithOneVoterDownWaitForIt` | Its two histories are a proof. |
| A corrupt block of settings | As strict for the log. Only the list of ranges ties it to the real settings. |
| `TestAnOutageCostsNoLinkAHandshake` | As strict. It counts dials, which were the cost, in place of links. |
| `TestLimitAClusterThatFollowedWrongClocksStaysAheadOnceTheyAreCorrected` | It holds only because a window is due every 10 s. Longer windows could catch up slowly. It is a known issue again. |
