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

Two mistakes of this change were found by the judge. The log gives a line the latest onset that it has stored, so a backdated one was lost with the leader: the later cohort is now forgotten. And a page with two lines of its own stayed open after the rule's lines that made its ten were repaired.

## Results

The judge now excuses no failure. On the unused seeds 800,000 to 809,999, at 95e2dc20, **19 stories of 10,000 failed, so the tracker still does not pass.** It was 85 on other seeds before, and that gain includes the work on power cuts. Of 18 shrunk stories that were replayed, b84e5594 fails 17 too.

| of the 19 | stories |
| --- | --- |
| Fixed since. The 10,000 were not run again. | 5 |
| [Known issues](../docs/known-issues.md#pages-that-come-late-or-never) | 10 |
| Not settled: the judge may be too strict | 4 |

Those four are below. In the first, ten blind lines that no silence covers must page. In the last, the port would page again without the rule too.

    cut n0/p0/16-31; wait 1; silence n0/p0/16-31 60; dark n0/p0
    schools; power n0/p0-1 0 0; cut n0/p0-1/8-15; repair n0/p0-1; spare n0/p0 12 18; wait 45; cut n0/p0/16-21
    splitters; silence n0/p1 60; wait 4; move n0/p0/10-13; cut n0/p0-1/16-23; wait 47; wait 10; cut n0/p0-1/10-13
    splitters; cut n0/p0/0-7; wait 1; cut n0/p0/10-13; repair n0/p0/0-7; wait 45; cut n0/p0/16-23

Other seeds gave two more that are not settled:

    cut n1/p0-1/0-7; repair n1/p1/0; silence n0-3/p0-1 5; move n1/p0/0-7
    schools; cut n0/p1/24-27; cut n0/p2/16-23; wait 1; cut n0/p1/8-15; wait 1; retire n0/p2/16-23; silence n0 30; norules

The rate varies: another run, at 36d5b37a, failed 11 of the 1,200 seeds from 530,000. Four of those have been fixed since.
After [a tester's finds](bugs/standing-faults-tested.md), a run of the seeds from 1,000,000 at 280d9128 was stopped for lack of time. About 7,750 stories had been played, and these 9 failed. They have not been traced:

    schools; cut n4/p0-1/10-13; wait 1; silence n4/p0-1/10-13 30; norules
    cut n1/p0-1/0-7; wait 1; repair n1/p0-1/0-7; power n1/p0-1/0-7 0 3; ack; outage 20 1
    splitters; cut n0/p2/8-15; wait 1; cut n0/p1/24-27; power n0/p0 0 0
    cut n0/p0/16-21; splitters; wait 1; spare n0/p0 90 42; repair n0/p0/16-21; wait 10; cut n0/p0-1/16-21; wait 8; cut n0/p0-1/31; wait 22; cut n0/p0/12
    splitters; dark n0/p0; wait 1; spare n0/p0 12 42; wait 32; repair n0/p0; cut n0/p0/8-15
    cut n0/p0/8-15; wait 35; cut n0/p0-2/8-15; wait 1; dark n0/p0; dark n0/p2/4-15; repair n0/p1
    cut n0/p2/16-21; wait 35; move n0/p0/10-13; wait 8; wait 10; dark n0/p2/16-21; cut n0/p0-2/10-13
    silence n0/p0-1/16-31 5; cut n0/p1/16-21; wait 1; cut n0/p0-2/16-31; dark n0/p0-1
    cut n2/p2/10-13; silence n0-3 12; wait 2; cut n2/p0/16-21; wait 10; move n2/p0/16-21

`lab/incidents` gave the same counts before and after the main step, for `race --hours 40` and `night --off 0.1 --spread 1.5,3`, with 50,000 lines and the seed 7.

Three expectations changed, each after a review. `TestARuleTakesNoLineThatAPlaceNeedsForItsPage` now has the rule's page go on. The judge lets a firing page stay quiet for under 5% of its lines, and takes "half" to be of ten at least.
`TestStoriesThatOnceFailedPass` replaces the judge's known issues that were fixed, and `TestCausesWhoseKnownIssuesAreElsewhereStillShow`. `TestARulesPageGoesOnThoughItsPortNeedsItsLines` replaces `TestKnownIssueARulesPageEndsWhenItsPortNeedsItsLines`, and `TestScatteredFaultsHideNoLinesOfAPortFromALabelsRule` the other known issue of rules.

## The last two runs

At 4e807e19, 20 of the 10,000 seeds from 2,000,000 failed. [Five causes were then fixed](bugs/pages-follow-their-reason.md). The judge was not changed. **The tracker still does not pass.**

| 10,000 seeds from | code | stories that failed | a page was late or missing |
| --- | --- | --- | --- |
| 2,000,000 | 4e807e19 | 20 | 13 |
| 2,000,000 | The tracker of d836029e | 16 | 10 |
| 3,000,000, unused until then | The same | 16 | 10 |
| 4,000,000, unused until then | The tracker of 3a693002, with two of the fixes undone | 18 | 9 |

The 16 of the second run are among the 20 of the first. Once shrunk, all 16 of the third fail at 4e807e19 too. So do the first 16 of the fourth; any later ones were not replayed or listed. With the two fixes undone, the same four of the first 20 pass. Each kind has [a known issue](../docs/known-issues.md#pages-that-come-late-or-never). A few of those were worded from their stories, and not traced.
The stories above that had not been traced were played again. Two now pass, and the others are of those kinds.

In two kinds the judge may ask for more than the manual. It was left as it is:

- It dates a fault anew when that goes blind, and so demands a page for faults that began over 5 minutes apart. That is the commonest failure: 2 of the second run at least, and 4 of the third.
- It lets what is left of a page help new lines to make ten, but not if a rule's page had most of the first. In that story it also demands the page that it then calls needless.

## What it costs

Old (b84e5594) and the main step in turn, three runs each, on a machine that ran nothing else. There are 2 million lines. All changes of the first two benchmarks had the same checksum.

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
