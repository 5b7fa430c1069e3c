# One poll is one piece of evidence

**Problem.** A line polled once a minute kept its verdict for six windows. Each repeat is a valid p-value, so the windows were right, but
incidents count repeats as persistence. `go run ./lab/incidents --seed 44 day --rho 1 --poll 6 --repeat always --windows 432` opens 570 false
incidents in 72 minutes, with 4 false pages.

**Options.** Only the last was built.

| option | why or why not |
| --- | --- |
| Report a verdict in its own window only | A real fault reads as healthy five windows in six, and collectors that poll at different times never make a majority. |
| Let incidents ignore an alert whose e-value has not changed | Liars can move a merged e-value, and so can collectors' different phases. A steady, quantised fault would never count. |
| Carry each verdict's age to the record | It changes the report, the merge and the stored record, and the age needs a majority of its own. |
| Between polls, repeat the larger of the last two p-values, unless the last is clear | A larger p-value is as valid, no format changes, and liars gain nothing. Chosen. |

**Result.** At most one false incident a day at 30 s, 1 and 5 minutes and mixed; docs/incidents.md has the days.

**The price.** A weak fault waits for its second poll. The fix is in the collector, so an old one, or another program that repeats its verdicts,
still opens false incidents.

## Lines that are always a little broken

With 5-minute polls they opened 826 incidents a day. A new cluster puts them in a second summary, and only the first took its lines back. Fixing that left 567
(`--seed 62 day --rho 1 --poll 30`). The tracker saw 32 windows, which is two polls: a line's first two alerts in a row looked like a new fault, and so did each poll that reached 1e-12.

| option | result on that day |
| --- | --- |
| Keep a known line in the summary even when it turns clear | 204 rather than 255 in the first 1,000 windows, and it hides a new fault on a repaired line for ever. |
| Put every stray alert's line in the summary's list | Not built. At rho 1 the list would gain 13,000 healthy lines a day. |
| Commit a longer memory | Not built. A new kind of command closes the way back to the last release. |
| Remember 3 hours of onsets, read back from the records; any older than 32 windows makes a line chronic | 50, but 8 new faults went to the summary: a weak fault needs 33 windows for its second poll and its persistence. |
| The same, older than 100 windows | 116 in half a day, on other causes. No line has a past when a cluster starts. |
| That, and a new summary takes weak lines for an hour once ten crowd the list | **46**, and no new fault in the summary. Chosen. `--compare` keeps the old rule as "short memory". |

Sending clear faults to a new summary too gave 28 rather than 39 in half a day, and hid true ones.

A line that flickers and then fails outright is an ordinary story when polls are fast, and my first rule hid it; an existing test said so. The exception for clear faults now
holds only while single lines crowd the list, which with slow polls is always.

**Found on the way.** Twelve weak ports and nodes paged twice that day: their lines left between polls, and the incident was 30 windows old at the second. With mixed polls, a
brief fault on a node was followed by 29 incidents of lines that were polled late. Both now go back to the first incident.

**The weak fault that took 80 s** (`--seed 65 day --rho 1 --noise port`) alerted in three windows, paused for five, and opened at its next alert. Only opening on three in a row
would be sooner. That is "3 of 6, or with pauses" under `--compare`. I left it out: real noise comes in bursts, which the simulated noise does not, and 11 s of it can touch three windows.
