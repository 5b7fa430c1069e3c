# A saved report kept its dead places (K28)

It was found by reading the code, and not shown on real collectors.

**Cause.** A report that is read back after a restart takes back the lines whose addresses have changed. A port is called dead before its lines are blamed, so the report had no addresses to check for it, and kept it.

**Fix.** Such a report loses all its dead places. A place has no late alerts, so that costs one only if the restart is over before the window is decided.

**Test.** `TestASavedReportCallsNoPlaceDead`.

**Left.** A report that is corrected for a new address still says nothing of places.
