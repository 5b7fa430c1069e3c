# An old cause hid a flapping link

**Found by** a tester, as `feed-old-power-cause-hides-flapping-link`. It was in no release.

**How it showed.** Beside an old last-down cause of power, a second link that fell and came back within a window left its line blind, whatever else was wrong.

**Cause.** The special case for a power cut inside one window asked only whether the cause had been polled since.

**Fix.** That case is gone. The same rules judge an outage within a window as across several, and no cause counts beside a live modem.

**Test.** `TestAnOldLastCauseHidesNoShortOutageOfAnotherLink`.

**Cost.** None was found.
