# An acknowledged page never resolved, if Alertmanager crashed and its clock was behind

**Found by** a tester of the fixes, as a lead. The developer of pages showed it on real processes, with a proxy that shifted all times in the API by 8 s.

**How it showed.** An incident was acknowledged. Alertmanager was killed and started again, and the incident resolved. The pager never got "resolved".

**Cause.** A silence counted as lost if Alertmanager had started after the leader last saw it. The first time was by Alertmanager's clock, and the second by the cluster's.
The wait for the last page mixed the two clocks as well, so it was too short once they differed by over a minute.

**Fix.** The leader notes the start that Alertmanager states while it has the silence, and any other start is a restart.
The wait is measured by Alertmanager's clock. How far that is behind shows in the alert itself, whose end the cluster has dated and whose update Alertmanager has.

**Test.** `TestACrashedAlertmanagerGetsItsLastFlushWhateverItsClockSays`. Its case of 30 s needs the first half of the fix, and that of 3 minutes both.

**Cost.** While any incident is acknowledged, each sending asks Alertmanager for its status, before the silences are made.
