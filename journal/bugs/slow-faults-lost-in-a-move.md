# A slight step, or a rise of rare errors, was learnt in a move

**Found by** the third tester of the feeds, on real processes. 0.5.0 found neither fault at all.

**How it showed.** Steps of four times the noise, and about two errors a span, alerted until the collectors were replaced. The lines then read healthy.

**Cause.** An inherited baseline forgot that its gauge has fractions, so it passed for a count, whose steps are not resumed. The cluster could store a level that had followed either fault before it alerted. And the test by spans inherited nothing.

**Fix.** A baseline that could pass for a count keeps what it knew of fractions. When all did, 500 repaired fades alerted for 1,906 windows. At any sign of such a fault, the anchor has the level from before it. To do so only once it alerted passed the unit tests, and not the real case. A new collector resumes the test by spans from that level. To resume with only the evidence that outlasts a repair left lines blind for over 100 windows.

**Test.** `TestNoLevelIsOfferedThatHasFollowedASlowFault`, `TestAnHeirKeepsASlightStep`, `TestAnHeirKeepsARiseOfErrorsThatAreStillRare`.

**Cost.** A new collector can take 70 windows to be sure of a slight step, and has no verdict meanwhile.
