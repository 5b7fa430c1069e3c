# Four more ends that Alertmanager drops

This follows [the first entry](ends-that-alertmanager-drops.md). Each problem had a failing test. The facts about Alertmanager are from the `notify`, `nflog` and `dispatch` packages of 0.25 and of its main branch.

## A route that was muted when the page ended

The page fired and ended once more after the muted hours, so every other route rang too. The reason given was that Alertmanager forgets what it has told. It does, but only after two `repeat_interval`s. Until then a bare end reaches the route that has the page open, and the others pass it over.

So the bare end is sent if the same run of Alertmanager is up, and the page is young enough. Otherwise it fires first, as before: a ring is better than a page that never ends.

The page's age is counted from its start. Its last repeat would allow more, but a silence there may have skipped that, and Quorvet would not know.

One trap showed only in the source. The first end of a group to be passed on clears the group's record, so a second that comes a moment later is dropped. A route that is owed two ends of one incident therefore still gets the ring.

## An end that the receiver had not taken when Alertmanager crashed

An end counted as delivered after a minute. That was wrong for a receiver that was down, and for the default `group_interval` of 5 minutes.

| option | why not |
| --- | --- |
| Ring every recent page after any restart | Most ends were delivered. |
| Send only the ends again, as was done | Alertmanager saves its record every 15 minutes, so it has none of a young page. |
| **Wait for the group's turn, and for a minute in which `/metrics` counts no failed attempt** | Chosen |

The counter does not name the alert. Another program's broken receiver thus keeps ends unsettled, and a restart then rings them. That is bounded at 4 hours.

## A page that was silenced there before an upgrade

Older notices do not say whether they have rung. A notice now says that this was followed from its start, and any other counts as having rung. The price is one ring, for a page that was silenced there from its start and is live across the upgrade.

## An Alertmanager that gossips but cannot be reached

I expected a silence to fix this, since silences are gossiped. It cannot. Silences are applied before the wait for peers, and the shared record is read after it. So the unreachable one has passed its silences by the time that the other has delivered the end, and an earlier silence drops the end itself. `gossip_integration_test.go` shows both with two real Alertmanagers.

A last idea was to silence the page, and end its group with a second alert. That suits a receiver that follows groups. One that follows alerts would never close the page, and a webhook does not say which it is. So this is a limit.
