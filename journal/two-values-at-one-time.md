# Which series a sample is of

## Two values for one time

A poller that sends a table's rows with no label gave a series several values for each time. The test kept the least, so a link that went from 1 to 2 read healthy, and nothing was logged.
Seven small tables were sent to a collector. Six faults read healthy in 10 of 10 windows.

| option | result |
| --- | --- |
| Move the second value by a moment, and test both | Not built. The test takes the median of such a train, which hides one row of five: see below. |
| Keep the worst | Right for a link or a limit. For a level, a second row that merely appears would alert, so it was not built for those. |
| Blind whenever the values differ | Not built. Two pollers with the same labels would blind every line. |
| Keep one that is past a limit, or else the nearest to the baseline. Blind if the two are over half a tolerance apart. | Chosen. None of the tables' faults reads healthy, and two pollers that agree blind nothing. |

**A wrong guess.** At first two links that disagreed made the line blind too. That cost two blind windows where a second target first comes in a poll that the first one misses. The worse is tested anyway, so now they do so only if the series has never worked.

**A variant that got through.** Rows stamped 2 ms apart are no repeats, and their median hid a fall of 18 dB in 30 of 30 windows. For a declared gauge or counter they now count as one time.

## Labels that take turns

A modem that keeps trying names its step in a label. Links and probes already shared one series across such values, and other metrics did not: 9 of 15 outages of an undeclared flag left the line blind for good. Now any metric does, if its values go on from the source's, and none of the 15 does.
For a counter, a bound on the step failed in a flood of errors. The totals need only rise in turn.

## Channels

`channel` was preferred to `channel_id`, and may be only a row's number. The id or the frequency now comes first.
That had a price, which a variant found: a channel that loses its lock becomes a row of zeros under another id, and took the lost one's place after 20 polls. A level that has only been 0 now replaces nothing. That line is blind, where it used to alert.

## A link that may have been repaired under new labels

A state that is sent on change went on alerting if it came back up under other labels. A backup port that has never been seen sends the same.
[An earlier fix](bugs/two-relabellings-hide-a-dead-link.md) was dropped, because that dead port then turns blind. It is now taken: blind is wrong in neither world, and the fault has alerted by then. A backup that the subscription listed at its start changes nothing. The scoreboard has no such story.
