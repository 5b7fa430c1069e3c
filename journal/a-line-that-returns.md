# A line that returns, and a change's spread

## The line

A line that is put back gets a new id, and went to whichever committee had room. If its old committee was cut off meanwhile, that one went on reporting the fault for a line that was no longer its own, and the new one had never heard of it. [The earlier fix](bugs/returned-line-loses-alerts-in-a-cut.md) covered only a return to the same committee.

The leader now prefers the line's last committee. It plans an edit and logs the result, so no command changes its meaning, and no format changes.

| where the last committee is found | covers |
| --- | --- |
| The committees' own recent edits | The last 90 windows, also if the cut began just after the retirement |
| The epochs of the windows that still take reports | Any retirement during a cut that is still awaited |

To store each retired line's committee in the epoch would be simpler to use, but needs a new format and a new command, for a case in which the old collectors have long forgotten the line.
A line still follows its port or its region if those have gone elsewhere.

`TestALineThatReturnsDuringACutKeepsItsCommitteeAndItsAlerts` puts seven faulty lines back in reverse order, at once or after 95 windows and other edits. All alert in every window.

## The spread

In 2 of 1,500 seeds, a tight fleet that was widened ended with one seat more from one region than a first deal gives. The first guess was that the rehearsal draws other random numbers than the real steps. It does, but the two ended alike in all 1,500.
In the one seed that was traced, the even table needs a chain of moves that passes through one committee twice, which the exchange rules out so that a step changes few of a committee's seats.

The placement was left as it is. A change's plan now gives the spread at which its rehearsal ends, so it no longer has to be guessed from `plan`.
