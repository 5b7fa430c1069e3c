# After an upgrade from 341c992, a line that lost 40% read as healthy

Found by the tester of the operator's tools.

**How it showed.** At slow polls it was healthy for 59 windows, and its incident resolved and came back.

**Cause.** That release kept no count of losses. A saved alert became one only if its last poll had lost half of its probes.

**Fix.** It does if that poll lost a tenth. If it was clean, the line is blind until its loss is found again, or it has been clean for 65 polls.

**Test.** `TestPartialLossThatAlertedInVersion2IsNotHealthy`.

**Cost.** A line that was repaired just before the upgrade may be blind for that long.
