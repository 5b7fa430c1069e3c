# A live window's late list ends at its cutoff

## The problem

[The addendum](addendum.md) left one exception: a list still waited for collectors that had had no cluster to report to. The leader could not know who those were, so it kept a roll of "stranded" seats, and guessed it again after each election.

A wrong guess deferred live lists. Four tests showed that, for a committee that died in an outage or after a restore, and for a seat that returned as the rest fell silent. Two liars could do it too, by reporting just too late for each set after an outage.
Each earlier repair had added a state to the roll.

## Options

| option | outcome |
| --- | --- |
| Refine the roll | Not built. At the deadline a dead committee and a slow one have sent the same. |
| End every list at the cutoff, an outage's own too | Not built. Those are `deferred` whatever happens, so no reader would gain, and programs that read no addendum would lose a whole outage. |
| Let a list wait only if an outage ended after its close | Chosen. The leader knows that, and liars cannot cause it. |

The roll had a second job. A set names the weak faults that an absent seat could add, if liars cannot be the cause of its absence.

| option | outcome |
| --- | --- |
| Name them for any absent seat | Not built. Every dead collector would keep lists open to the cutoff beside each borderline line. |
| Name them in all committees after any silence | Not built. One dead committee would do the same for the whole fleet. |
| Name them for the seats that have not reported since the silence, for 5 minutes | Chosen at first, and [undone](late-lists-tested.md): a dead collector kept borderline lines undecided five times as long. Seats are away for a minute after the last return, as before. |

## What it gained and costs

In the rig, a live list beside a committee that died in an outage is now `published` within 11 s of the close. The audit lost three excuses for a deferred list: failed mergers, a silent fleet, and a collector that had yet to come back.

A program that reads no addendum now misses the faults of a committee that is slow to return, or whose mergers are down. Six tests of lists counted those faults in the list. They now want the list `published`, and the faults in the list or its addendum.
So does an outside script, in which one committee is back 36 s after an outage: 27 windows have its faults in their addenda.

## An addendum that stayed open for 400 s

`audit/outside/storm.py --seed 4106` had once timed out on a starved machine, and its folder was not kept. With all its processes on one busy core, it did so again.

The open window was the outage's first, and awaited only the committee that the script itself plays in JSON. That script sends a repeat only once it has sent every other window, and was too starved to get there. No aggregator had turned a report away for want of room.
The horizon did not end the wait, since it starts again whenever half of a committee is silent, and that kept happening. The cluster was started again on its folders, and the three reports were posted. The addendum then had all 17,500 faults, and was final, within 0.5 s.

So the cluster waited as it promises to, and nothing was changed.
