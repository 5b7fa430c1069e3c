# A relay's backlog alerted again for an old fault, or in no window at all

This covers record-relay-cut-alerts-after-repair (K19) and relay-backlog-splits-across-windows.

**Found by** the record check, and a tester.

**How it showed.** Lines that had alerted, and been repaired while their relay was cut off, alerted when it returned. A fault that only a backlog had was found by each member in another window, and never alerted.

**Cause.** Late samples were set apart only while the last verdict stood. And members return to a relay one by one, on both sides of a close.

**Fix.** After a gap, the late samples that only continue a fault which has alerted are tested apart. A later fault among them still alerts.
A member that finds a clear fault as it returns repeats it for 3 s, and at least one window, unless the cluster has alerted.

**Tests.** `TestABacklogAlertsOnlyForAFaultThatHasNotAlerted`, and `TestAFaultInARelaysBacklogIsRepeatedForTheMembersThatReturnLater`.

**Cost.** Such a fault alerts up to a window after its own. It does not go into that window's late alerts.
