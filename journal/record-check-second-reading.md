# A second reading of the record check

[The check](off-lines-places-and-horizons-checked.md) left five finds open. Three were the product's, and two the rules'.

## An alert outlasted its repair

A relay hands a collector that restarts the last minute's samples at once. A link's fall and its repair were then tested in one window, which rightly alerted. That verdict stood until the next poll was overdue, though the newest sample was up.
No sample was lost, and a power cut is not needed: a link that is polled once a minute did the same after any backlog. A state that is sent on change, and not declared so, has no next poll, so it showed most there.

Such an alert now counts for its own window, and the line is blind until its next poll. I did not test the repair by itself and call the line healthy, since that would also hide a link that flaps.
In `relayed_states.py` without the declaration, and with only restarts of all collectors (seed 5, 200 s), R8 broke in 96 of 4,479 cases before, and in none after. Undeclared states still go blind between changes, as the manual says.

## Clear faults were blind after a relay's restart

In `three-relays`, a second relay was cut off, so all five remaining honest members were needed. The evidence showed that one had no data, for two reasons.

- Its pause between dials had grown to between 1 and 3 s. That explains five of the nine blind faults.
- It linked, and a second later the relay's lines changed. A relay ends its connections when it gains a line. Only a connection of over 2 s reset the pause, so the member stayed away for up to 3 s more. That fits the other four, though no log records such a hang-up.

A connection that has caught up now resets the pause, within a budget, and the longest pause is 1.5 s. The rest of 10 s between faults is gone again.
With seed 68108000, C1 broke 9 times and then 8 times before, and not at all after.

## The follower's JSON

It now has `off_lines` and `place_alerts` at 0, as a record does. The server's summaries share the Go type, so dropping its `omitempty` would have changed their bytes. The command adds the counts itself, also for windows from before they existed.

## Two rules that asked for more than is promised

| rule | the promise | what it now allows, and no more |
| --- | --- | --- |
| `no-election` | A merger that stops, restarts, or is added or removed causes no election. In seed 68319001 one ran on, cut from the leader, as its committee's last owner. Keeping that leader would have blinded the committee. | One more term, if the list of faults shows that the heir reached more committees than the leader. Mergers that have stopped never allow it. |
| `in-force` | An edit takes effect "in a few windows", and its answer names the first. A restore loses the windows up to 2 s ahead, and the log lets no edit change the next. | The fourth window, if the answer named it and a restore lost the second. |

## The rules that had been changed

H1 follows the manual: an addendum need not wait once nothing is left to add. The old rules are no looser on the old loads.
P3 excused a port by any earlier trouble of its lines, however old. It now looks back 30 windows, as the manual does, and holds in the 33 cases of four kept records.
