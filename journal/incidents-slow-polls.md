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

**What is left.** With 5-minute polls, always-broken weak lines opened 826 incidents a day. A new cluster puts them in a second summary, and only
the first took its lines back. Fixing that left 567, on another seed. Keeping a known line in the summary even when it turns clear gave 204
rather than 255 in the first 1,000 windows; I left that out, since it would hide a new fault on a line that was repaired.
