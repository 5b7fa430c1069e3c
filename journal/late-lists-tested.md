# Testing late lists, addenda and folded epochs

This follows [lists that end at the cutoff](lists-end-at-the-cutoff.md), [reports at hand](reports-at-hand.md) and [folded epochs](folded-epochs.md).

## The list from before a cut

A collector that was cut off names the list of lines that it had then. If the cluster has forgotten it, the collector puts its reports on the present list, and lines that were retired meanwhile lose their faults.
A restart forgot it once the cut's first windows had ended, and a move forgot it at once. In a simulated cut with a move, four retired lines lost the faults of every window after it.

| option | outcome |
| --- | --- |
| Have committees remember their edits for longer | Not built. That changes what a stored difference means, and a move still clears them. |
| Find the old epochs through the records, at each start | Not built. A start with one open window would read a day of epochs. |
| Store which epochs are kept, while any window is missed | Chosen. A cluster with no backlog keeps none, and the data folder's format is now 7. |

A report may now name a list from before a move. It is still refused while its window's own list is served, since the collector may have warmed up on that.

Beside a dead committee some window is always missed, so there are two bounds: 8,730 epochs in all, and two days for one that a move has left whole. A cut that outlasts either can still lose retired lines' faults, as a known issue shows.

## Refusals for want of time to unfold

All collectors shared ten unfoldings a second. One liar anywhere could take them all, and the reports of a returning committee then got 429.
Committees that a window waits for now have 40 a second to themselves. A liar in such a committee can still compete for those.

On real processes, two committees were cut off for 450 windows of 1 s, each with an edit, and then reported through mergers that restarted. One ran the release's collectors, and one posted JSON.
Neither lost a fault, before this change or after it. The JSON reporters got 429 1,396 times before, and never after.

## The audit's rule on blind lines

`not-blinded` had been widened in two ways. The guarantees needed neither, so the old rule is back and the cluster meets it.

| it allowed | what a user saw | now |
| --- | --- | --- |
| Undecided lines for 5 minutes after a silence | One dead seat in each of 20 committees kept 20 borderline lines blind, 80 s after an outage. | A seat is away for a minute after the last return, as before. No list waits for it. |
| Undecided lines whenever a report came late | Any liar could bring that about. | The set fetches once more, for reports that were named after the first views. It then has the weak fault that used to be a late alert. |

That gives up two gains. A weak fault is lost again if it needs a seat that is over a minute behind the others, or a report whose fetch is lost. Both are within the stated limit on silent minorities.

The other changes that those three made to the audit are as strict as before, or stricter.

## A committee that is back 36 s after an outage

Its faults are in addenda, and were in deferred lists. Until it returns it has sent what a dead committee has, so no list can wait for one and not for the other.

These are the seconds from its return until the last of about 170 faults was there, on real processes with windows of 1 s. Each is one run, and the collectors' retries account for a few seconds.

| build | a line's history | `alerts --follow --late` |
| --- | --- | --- |
| The release | 6.1 | 6.6 |
| With lists that end at the cutoff | 6.1 | 11.6 |
| Now | 3.6 | 3.7 |

A follower read each addendum every 10 s. It now reads on at once beside any that has changed. All three runs had as many incidents and events.

## The sweep of reports

It takes a fifth of one long simulation: 20.5% of the first 100 s, and 20.6% in the release. So it is not new, and it was left alone.
