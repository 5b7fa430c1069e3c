# A counter that wrapped in most polls read healthy at a tenth of its traffic

**Found by** the project's own tests, as a known issue.

**How it showed.** A 32-bit counter fell from 0.7 wraps a poll to 0.07, and 100 of 100 windows read healthy.

**Cause.** Whole wraps do not show, so only a stop was tested for.

**Fix, in part.** The line is blind once eight steps in a row are suddenly under a third of the usual. It cannot alert, since a rise to 1.07 wraps gives the same samples.

**What failed.** At first only one step had to be sudden. A healthy daily cycle then went blind as it passed a whole number of wraps. Now all eight must be.
A fall from 5.6 wraps to 0.56 moves each step by only 0.04 of a wrap, which is within its noise. That is **open**, and so is a fall to a rate that [the counter has had before](download-blinds-a-wrapping-counter.md).

**Tests.** `TestAFallOfACounterThatWrapsQuicklyIsNotHealthy`, `TestACounterWhoseLapsChangeSlowlyIsHealthy`, `TestKnownIssueAFallOfACounterThatStillWrapsQuicklyReadsHealthy`.

**Cost.** In ten healthy days each, with peaks of 1.6, 3.6 and 9.6 wraps a poll, none of 86,400 windows was blind. With about 30 and 100 wraps, 43 and 59 were. A sudden healthy change to just over a whole number of wraps is blind too.
