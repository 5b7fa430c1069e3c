# Judging what stands

**Problem.** [The judge of pages](the-judge-of-pages.md) failed 85 stories of 10,000. Most had one of three causes. Lines were grouped in the window in which they came, and never again. Decisions read only the newest set. And the minute after a silence belonged to an incident.

**Choice.** One rule for each, and no new stored state:

| rule | where | it replaces |
| --- | --- | --- |
| A line alerts until something says otherwise. One that has been undecided since a late alert still counts, for up to a minute. | `history.go` | Reading the newest set |
| Every window groups the faults that are down and have no page, by their onsets. It looks closer only at a node with ten such lines within 5 minutes, three or more to a port. | `standing.go` | `rejoin`, which ran in the one window in which a silence ended |
| A ticket's lines get their true onsets, once a cover ends or late alerts show them. | `onsets.go` | |
| A line that was down under a silence counts for nothing for a minute, and then only if it is still down. The same "still down" holds when `--up-to` ends. | `grace.go` | |
| A rule's lines count for their place, and stay in the rule's page. | `lent.go` | `makeUpPage`, which merged the pages |

| option | why it lost |
| --- | --- |
| A stored spell for each line, beside the incidents | An incident's cohorts already are that for every line that could page, and the diary has those that wait. A second copy needs a new format, and can disagree. It was not built. |
| Grouping all old lines in every window | Modems that are off would be tested again and again, for as long as they stay off. It was not built. |
| Keeping lines on the silenced side for their minute | Lines that fail in that minute would get a page of their own, and the others a second one. It was not built. |
| Letting any blind port wait for its node's fault | A port that went dark 3 minutes later had no page, and two random tests failed. Kept to one moment, it only moved the needless page to another story, so it was undone. |
| Counting lines that were moved out of a page | A day of single moves added up to ten in a node, and paged. They failed with their former place, so they are left out while its page goes on. |

## What it costs

Old (b84e5594) and new in turn, three runs each, on a machine that ran nothing else. There are 2 million lines. All changes of the first two benchmarks had the same checksum.

| slowest window, in ms | before | after |
| --- | --- | --- |
| 50,000 rules' pages open | 416 to 462 | 491 to 510 |
| They stand | 156 to 192 | 159 to 178 |
| They end | 108 to 136 | 150 to 176 |
| A storm on every line beside them | 217 to 289 | 280 to 332 |
| 8,000 tickets open | 199 to 237 | 208 to 263 |
| They stand | 36 to 44 | 40 to 61 |
| A storm's first window (mean) | 78 to 83 | 83 to 97 |
| A window with no line off (mean) | 2.6 to 2.9 | 2.7 to 3.7 |

A place's page can now list under ten lines, if a rule's page has the rest. It then ends by its own lines.
Tickets that an earlier release kept apart by one of these bugs get their page after the upgrade, if ten of their lines are still down.

## What is left

Only faults are grouped again, and only where a node has ten. Blind lines, and a thin spread over a region, still count only while they are young, or by the rule for slow failures.
