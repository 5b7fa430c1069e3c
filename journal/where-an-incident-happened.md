# Where an incident happened

## The problem

An incident stored its lines by id, and its table of places and the filters looked those up in the present inventory. A move after its end made them contradict its heading and the reports.

## Options

| option | result |
| --- | --- |
| Read the epoch of the incident's last window | Not tried: a filter would decode an inventory for each incident, and epochs expire with their windows. |
| Store each line's place as it leaves its incident | Not tried: every storm would pay, though few lines ever move. |
| Store the moves | Chosen. They also give a line's page its moves. |

The tracker sees each change of inventory, and commits which lines left which place, and which incident followed them. A line's place in an incident is the one that it first left without that incident.
Renaming every region of 2 million lines, listed port by port, made a command of 287 kB and a step of 54 ms. Moves from before the upgrade are not known.

A recovering incident used to take its lines' new place at once, so that a relapse there kept its number. It is still filed there, but takes the name only when it relapses.

## Search

Exact matches come first, by going through the lines twice. The console repeats a search after ten times as long as it took, so a large inventory is read less often.
