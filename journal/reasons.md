# Why a line alerted

**Problem.** A page said only "1 line faulty". It should name the metric, and liars must neither choose the words nor slow a window.

| option | calm window | storm of 2,000,000 lines | |
| --- | --- | --- | --- |
| In the report | a few bytes more | about 10 bytes for each of 42 million verdicts, beside 2 today | It is on the window's path. |
| A second frame after the report | 12,000 more frames | the same bytes, or a cap that leaves most lines out | |
| Collectors keep them, and are asked | nothing | 63 small frames each way for each line asked about | Chosen. |

Only the last was built, and the others' figures are arithmetic. JSON reporters cannot be asked, so theirs come with the report and are capped.
Keeping 3,500 reasons took a collector 1.5 ms on a loaded machine (`BenchmarkKeepReasons`). I first did that before the report was sent; it now follows.

**The first page.** Asking before the incident is committed would be simpler, but a silent committee would then hold up every later incident.
So the question runs beside that commit, and only the one page is held. In a simulated cluster with 30 ms round trips and two liars in five:

| collectors | close to page |
| --- | --- |
| liars answer first, with wild numbers | 261 ms |
| liars never answer | 293 ms |
| nobody answers, which is 200 ms and the whole hold | 500 ms, with no reason |

**A plain median is not enough.** When a bare majority names a metric, all but one of them may be liars, and they would hold the middle.
The numbers therefore stand only if the whole committee's worth names the metric, or a majority lie within a third of the medians' size.
For the same reason, the first majority does not end the wait: the rest get 30 ms.

**One metric each is not enough.** A fault often shows in several, and honest collectors rank them differently. Each names up to three.

## Keeping them

"Why was my line down last night?" had no answer after an hour.

| option | |
| --- | --- |
| Collectors keep reasons on disk | A line that moves, or a collector that is replaced, loses them. |
| Commit one for every alert | At about 35 bytes each, history grows ninefold. |
| Commit one for each spell of alerts, within a budget | Chosen. It is at most one small entry a window, and collectors of 0.4.0 can answer. |
| Ask for a whole committee's lines in one frame | It would also cover storms, but needs a new frame, and 70 MB of log for 2,000,000 lines. Tried below. |

The figures are arithmetic. The budget is a choice, and leaves most lines of a large storm without a reason of their own.
I first asked at once. A page's own question then sometimes queued behind these, so they now wait a second.

**Storms are a known issue.** `TestKnownIssueMostLinesOfALargeStormKeepNoReasonOfTheirOwn` shows it. A larger budget only moves the edge.
At full size, one storm's reasons take 42 million answers and 70 MB of log, and a storm that comes and goes takes that again each time. Collectors hold only its last few windows, and JSON reporters give 256 lines each.
Giving a line its neighbour's reason would be cheap, but would state as measured what was not.

**An attempt.** We had the leader ask 64 further questions a window, each about 256 lines of one committee. Collectors kept apart the reasons with which each fault began.
It worked. All 50,000 lines of a seeded test kept their reasons, and so did 201 of 201 sampled from a storm on 200,000 with real aggregators. It did nothing for JSON reporters.
It was left out since it seems to add memory where that is scarcest. With storms on 500,000 lines, a voter's peak was 323, 320 and 298 MiB, against 298, 322, 298 and 290 without it. The last of each was a shorter run on quieter cores, in which the largest live heap was 144 MB against 138.
