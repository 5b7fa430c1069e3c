# Beside a dead committee, alerts lost their reasons

**Found by** a tester of the fixes after 0.5.0.

**How it showed.** A line of another committee was down for 8 s, and its collectors restarted 25 s later. `evidence` had no reason. 0.5.0 kept it.

**Cause.** The leader asked only once all earlier lists had ended, which had become a horizon later.

**Fix.** It asks once a list has ended or is missed. It reads a missed list again at its end, for the alerts that came since.

**Test.** `TestAMissedWindowDelaysNoQuestion`.

**Cost.** A missed window is read twice.
