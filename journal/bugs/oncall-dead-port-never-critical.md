# A dead port was filed under modems that were being switched off

**Found by** the tester of on-call work.

**How it showed.** With polls a minute apart, a port's 48 lines alerted 8 at a time. Each 8 went into a summary that stayed a warning.

**Cause.** Whether lines would page was judged by one window's new lines. Once in an incident they were never grouped again.

**Fix.** After each window, `split` groups again the clear faults that began lately and for which their incident has not paged. Where they are enough to page, and 5% of a place, they move to an incident of that place. It needs no new state: a line's onset is in its last 32 windows.

**Tests.** `TestADeadPortPagesWhileModemsAreSwitchedOff`, and the seeded `TestLinesThatWouldPageByThemselvesPageWhateverElseIsOpen`, at polls 1, 6 and 30 windows apart. `TestAStormOfSlowlyPolledPortsPagesAFewTimes` and `TestAnOldFaultThatWasOutOfSightDoesNotPageAgain` guard the other side.

**What failed.** Without the 5%, 25 windows of scattered modems in one node made six false pages in an existing test.

**Cost.** One more pass over the followed lines, in windows where some incident is a summary or over 5 minutes old.
