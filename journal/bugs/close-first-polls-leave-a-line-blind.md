# First polls that came close together left a line blind between later ones

Found by the lead developer, who ran the property tests on fresh seeds (770025, 770052 and 770076).

**How it showed.** A probe's first two polls were 10 s apart, and the rest 30 s. Its line was blind in some windows for about four polls.

**Cause.** The first gap became the polling interval, and each later one may lengthen that by only a quarter, since it may be an outage.

**Fix.** Among the three gaps after the first, two in a row that are longer, and agree within a tenth, set the interval.

**Test.** `TestFirstPollsThatComeCloseTogetherAreNoPollingInterval`. `TestTwoOutagesAreNoPollingInterval` checks the other side.

**Cost.** Two outages of one length, with one poll between, pass for the pace if they come right after a series' first polls.
The count of gaps is not saved, so after a restart the pace is learnt slowly, as is any later change of it.
