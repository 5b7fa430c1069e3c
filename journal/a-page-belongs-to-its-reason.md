# A page belongs to its reason, and a hold only delays

Testers found over twenty ways in which a rule, a power cut or a hold hid an outage or paged for nothing. Three mistakes lay under them.

1. A rule made an ordinary incident critical. That incident then stood for its whole place.
2. What the tracker knew of a line without an incident was its last 32 windows. After those, all onsets looked alike, and a line that had been off looked like one that had lost its gasp.
3. A line whose excuse ended was offered in that one window. If something held it just then, it was never judged.

Only the chosen designs were built. The others were dropped on paper, for the reasons given.

## A rule's page

| option | why not |
| --- | --- |
| An incident that lists lines without holding them, as a degraded place's ticket does | Grouping could not be disturbed, but every hospital would have two tickets, and readers count on a line being in one fault at most. |
| Page the place's incident again, with the rule's label | The first page ends then, and a route for that label takes the second away from everybody else. |
| Merge a rule's page into the place's page that follows it | The hospital's team would be told "resolved" while its line is down. A line that is taken out again for its label would also go back and forth, which was one of the bugs. |
| **An incident of its own, whose lines count for their place but stay** | Chosen. A place takes them only if it needs them to make ten. |

Rules run after grouping. Letting an open page take its lines first would have saved withdrawing the warning that opens and empties in one window. But a `by: customer` page would then swallow a dead node whose lines are all that customer's.

A place whose lines are all in rules' pages gets no page of its own. In 150 random stories that was 14 of 628 pages of places, nearly all for nodes that failed slowly, a splitter at a time.

## Holds

A line under `ticket_after` now counts exactly as it would with its ticket: from the window in which it would have got one. In 800 random stories, the pages with and without `ticket_after` were the same in every window. That cost one thing: a held line no longer joins a power cut that begins just after it.

A line under `--up-to` counts for nothing until its cover ends, and is young for 30 windows from then. It also counts once towards the usual rate, or a recurring silence would make ordinary nights page.

Onsets go into the diary that the log already stores, so no command was added. The first version stored every onset. By arithmetic, a fleet with 1% of its lines blind for a window at a time would have needed 700 MB under `ticket_after: 8h`. So an onset is stored only once the recent windows are about to lose it.

## A port that is cut in a power cut

Ten lines with no gasp, on a port that stays off after its neighbours are back, are a cut. But a port of 128 lines loses about 13 gasps, and some port is always the last to get its power. So the port must also have twice its neighbours' share of lost gasps. That share is counted in the same power cut, so nobody needs to know it beforehand.
At 48 lines and a tenth lost, about 2% of ports have ten. Such a port pages falsely if it alone stays off for 5 minutes after the rest of its node.

## Not done

This is not the full store of spells. Late lists do not feed it, and most decisions still read the last 32 windows. The made-up carrier's day was not played again.

## Cost

Old and new ran alternately, three times each, on three cores of a busy machine, in ms a window (`go test -run - -bench 'LinesOff|PowerCutAndA|BenchmarkStorm' -benchtime 30x ./internal/model/incident`). No difference stands out from the noise.

| 2 million lines | before | after |
| --- | --- | --- |
| Nothing off | 6.8, 7.1, 7.8 | 4.1, 5.6, 6.6 |
| 100,000 off | 15.0, 15.2, 17.4 | 13.7, 17.1, 18.7 |
| A power cut of 100,000 | 38.4, 43.2, 43.2 | 36.8, 37.7, 40.9 |
| The same, with held tickets | 38.4, 44.1, 44.2 | 39.2, 47.1, 51.8 |
| A storm's first window | 406, 418, 427 | 402, 442, 446 |

A storm of 50,000 lines that each page by a rule took 9.5, 10.3 and 11.3 s, since each left the storm's incident by itself. They now leave together, in 0.8, 1.2 and 1.2 s (`-bench PageAlone`).
