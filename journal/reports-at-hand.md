# Use a report as soon as any aggregator has it

## The problem

Three shortcuts ignored reports that the cluster had taken, or was about to.

- A set fetched the reports that a view lacked only if a clear fault hung on them. With three of 20 reports at other aggregators, a weak fault read healthy in 10 windows of 10. A line with few verdicts was blind for the same reason.
- A missed window slept for up to 10 s between its turns, whatever came meanwhile.
- A window that closed 2 to 8 s before an outage ended was deferred as soon as a later one was ready, though it had time left.

## Reports that went elsewhere

| option | outcome |
| --- | --- |
| Fetch every report that another aggregator has named | Not built. Any liar could cost every set a round trip, and use up the 100,000 lines that a set may fetch. |
| Fetch them if they could make some line alert, or end its blindness | Chosen. The merge already knew the first. The second is one comparison for each blind line. |
| Only that | Not enough: the test with a report that is named just after the first view lost its fault. The set [now](late-lists-tested.md) fetches once more for those. |

A report of which no aggregator has told by then still counts as absent.

## Reports on missed windows

Holders now tell the leader which seats have come between turns. The test sends a committee's reports on six windows, 9 to 98 windows old, and allows a second.

| option | outcome |
| --- | --- |
| Make the window due | Two of five alerts were still late. They waited behind a batch of turns that was waiting 2 s for collectors. |
| Let it join that batch | All were in time, and 0.1 s at most on real processes. But the window then ended at the committee's bare majority, and the last member's report was refused. |
| First wait for a pause of 0.35 s, or a second in all | That cured it. But a committee that posted a window a second kept the batch from ever ending, and other windows had no turn. |
| And run such turns beside the batch, in the room that it leaves | Chosen. |

On real processes an alert now comes within 0.6 s of the last report, where it took up to 5.6 s. A turn that is already open can still end at the bare majority, which had a report refused in two runs of eight. So for 5 s, a report that is no longer needed is answered as taken.

A window is woken only by enough seats for a view, which liars alone do not have. While each batch is one window of over 500,000 lines, there is no room, and it waits for its usual turn.

## A window that a later one has overtaken

| option | outcome |
| --- | --- |
| Let it wait for its whole time | Not built. If its reports were lost, it would hold a live window for up to 10 s. |
| Rank it at once | Not built. Collectors send their newest report first, so its own are usually just behind. |
| Rank it with what it has, 2.2 s after the later close at most | Chosen. It is `published`, and what it lacks becomes late alerts. |

A window that closed over 8 s before the end is still deferred, as the guarantees say.
