# Four wrong answers that were left

[Testing the fixes of wrong answers](wrong-answers-tested.md) left these open. Each fix has a test that failed before it. None was tried again on real processes.

## A lossy port's page waited with no bound

A port waited while any of its lines had lost a ping since its last poll, and on a lossy port some line always has. Weak alerts had only lately begun to wait, which is why such a page used to come in 4 windows.
A line is now waited for once in a run of trouble, and not by neighbours that failed over two windows before it.

These are the slowest pages in windows, of 20 runs of `TestALossyPortsPageWaitsForOnePollAtMost`. Losses are 30% to 87%, and a poll comes in every sixth window.

| alerts | with no causes | before | after |
| --- | --- | --- | --- |
| Clear | 1 | 40 or more | 6 |
| Weak | 4 | 13 | 7 |
| Weak, and then clear | 4 | 40 or more | 7 |
| On more and more lines | 1 | 40 or more | 8 |

A fixed bound was not used, since polls are from seconds to minutes apart. A new leader does not know whom it has waited for, so it may wait one more poll.

## A returned line lost a large put's ping limit

A repeat of a put leaves alone what newer edits have set. A retirement and a return both claimed to set the whole line, though both keep its facts. They now set only what they name, and still overtake a put that has not seen them.
The test showed that the address was lost too, and that the older put's label replaced the return's.

## A power cut paged as blind lines

The tracker let a blind line wait if its cause was awaited. But a collector said so only of an alerting line. It now says so of a blind one, such as one whose own probes have just stopped.
The link to a collector's age was not reproduced: with polled pings, no line was blind at ages of 24 to 132 windows. So that sighting stays a known issue.

## A frequent job left a line blind

A job and a faulty unlabelled row give the same samples, so only their history can tell them apart. A beat that starts with the baseline is now part of it, and is saved with it. An acceptance begins a new baseline, and so learns a later job.
The price is that a row which was faulty all through the warm-up reads healthy, as a gauge does that was. A baseline that is older than this rule, or inherited, needs the acceptance too.

Two other rules were weighed, and not tried. Beats of under a minute would miss most real tables. And ignoring spikes that the baseline expects would pass a faulty row after a restart, since its first beats are learnt.
