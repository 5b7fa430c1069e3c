# A line's graph

**The problem.** The help desk could see that a line alerted, but not what it had been doing. A collector of 3,500 lines and 5 metrics may write 30 MB a day for that, and has almost no memory to spare. That is 1.2 bytes a point at one a minute.

## Where the points are kept

Only the last row was built. The others are arithmetic, for 17,500 series.

| option | writes a day | memory | |
| --- | --- | --- | --- |
| Send points with the reports | | | 210 million points a minute at full size, of which almost none is read. |
| Three float32 a minute | 302 MB | none | |
| The last hour in memory at 2 bytes a point, and 4 bytes every five minutes on disk | 20 MB | 2.1 MB | A restart loses the hour's detail. |
| A ring on disk for each line | 4 GB, at a page a line every five minutes | none | |
| One byte a minute, against an hourly scale | 37 MB with scales and partial pages | none | A deep fault does not fit. |
| **Rows of differences, in steps of an eighth of the band** | 23 to 24 MB | 0.45 MiB | One resolution, so nothing is ever rewritten. |

A row is split into 64 blocks by the hash of a line's name. So a read decodes a 64th of the day, an edit restates only one block's names, and no index can go stale. A process never appends to another's file, so nothing needs repair after a crash.
Steps are 1, 2 or 5 times a power of ten, so that 0, 1 and -19.4 read back as they were.

The memory is 311 KiB that the benchmark measures, and 8 bytes in each series. Those are not saved, since baselines are written 288 times a day. After a restart, a slowly polled series has a gap until its next poll.

One sample a minute would miss a fault of 20 s, and draw 30% loss as 0 or 1. A mean of all samples is work for each. So a calm window gives its last value, and any other gives all.

## Joining the answers

The median of those who answer can be bent: if 11 of 21 answer, 6 liars choose it. So each point is the range from the highest value that a majority of all seats reach to the lowest that a majority stay under. The band's edges are ranges too.
A liar can still choose a range's far end, so charts take their scale from the near ends.

Reasons stop waiting once a majority agree. A graph does not, since quick liars would then widen every range. A slow liar therefore costs up to 2 s, and the console does not make the rest of the page wait.

The question is a `Why` with one more field. A collector of 0.4.0 answers that at once, with no reasons. It would ignore a new kind of frame, and every graph would wait for it.

## Moves

Handing points to a line's new collectors would have them vouch for what they never measured. So the old ones are asked. They are found in the epochs before each move of the day, which are decoded once and held for ten minutes.
Without that, `TestAGraphOutlivesRestartsMovesAndTheLineItself` loses the time before its rotation. The time and memory of that decoding were [later found too great](interface-timings.md), and it was replaced.

## Wrong guesses

- The console fetched the whole day and showed an hour of it. That broke its bound of 100 KB for an answer, so the route takes `minutes`.
- Simulated collectors tested every window of the last hour again. With windows of 1 s a graph took 0.6 s, so they now take one window in ten seconds, but for the latest.
- Steps came from the band alone. A real probe's delay of 0.05 ms, in a band of 10 ms, then read as 0. A step is now also at most a quarter of the value, which costs under 1 MB a day.
