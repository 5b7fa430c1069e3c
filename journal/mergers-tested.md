# Mergers, tested from outside

The question was whether mergers keep the promises under the faults that voters survive, and under their own.

## Real processes

Three voters and nine mergers stood on three sites, with 2 s windows. Of 18 collectors, nine were of 0.4.0, eight were new, and one reported in JSON. Five lines were faulty at any time.
Mergers were killed, paused, added and removed, also all at once. The leader's site was lost, and so were all voters.
In 197 windows no fault was lost, no alert was false, and no merger caused an election. A revoked collector was refused at each merger that was asked, also after a restore.
`evidence`, `graph`, `suspects`, `verify` and `backup` answered. No collector lied in these runs.

## What the simulator found

| what | cause | now |
| --- | --- | --- |
| A leader that was cut only from the mergers left every line blind | Mergers have no vote, so the log kept it | It gives way to a voter that reaches them |
| Removing all mergers, or restoring a backup from before them, lost the faults of up to four windows | Collectors try one more address of their old list every 5 s, while the new owners look healthy | Lists wait for a committee that has not reported since |
| Lists stayed open for no need | A voter that had been cut off, and then led, took its own absence for the mergers' | A merger says itself when it was cut off |
| Mergers that only the collectors cannot reach cost four windows' faults | The aggregators get the same input as from dead collectors | A [limit](../docs/reference/failures.md#what-each-failure-costs). The lines are blind. |

Putting a voter sixth in every collector's list would shorten the second and the last. It was not tried: after any outage, a large fleet would then rush the voters as they elect a leader.
The first rule for the second kept a list open whenever most of a committee was unknown. A new leader knows nothing yet, so it must ask first.

After the fixes, 20 simulated hours on new seeds broke rules twice. Seven of those hours had mergers. No fault was lost.

- In seed 3195012, with `--each 15m`, a region went dark just after a restore. Its lists waited as the guarantees now say, and the checker does not allow for that.
- In seed 3196014, with `--each 10m --with mergers,sites`, one committee was blind for one window. Four of its seven reported in JSON. Its first owner was down, and the leader had failed 2 s before the close. The cause was not found.

[Both were traced later](elections-and-outages.md).

## Changes to the checker

It has the new rule `no-election`, and `safe-to-stop` covers mergers. Only in clusters with mergers, it allows two things that the guarantees state:
a window may be missed if a committee's three mergers failed, and the failure of all mergers counts as a `split`. Neither excuses a lost clear fault.
It had two errors. It skipped an undecided line that an edit was retiring, and did not count owners as cut off from a leader that was deaf to them.
