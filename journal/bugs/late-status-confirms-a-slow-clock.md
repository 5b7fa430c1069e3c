# One delayed packet confirmed a slow clock

**Found by** the tester of [the fix for a late Status](late-status-misdates-an-outage.md), which had left this case.

**How it showed.** Collectors restarted in an outage with clocks 10 s behind. Their first Status was then held up for 13 s. A fault alerted one window early, and not in its own.

**Cause.** A Status that agreed with the guess was believed, however old it might be.

**Fix.** It is doubted like any other.

**Test.** `TestALateStatusConfirmsNoSlowClock`.

**Cost.** A right clock now also costs up to two more rounds of handshakes. That takes reports from a restart in an outage, and half a window between a handshake and its Status.

**Still open.** If all three links are that slow, a wrong clock can be misjudged by the delay: `TestKnownIssueAWrongClockAndAPathThatStaysSlowMisdateReports`. Doubting without end would keep a collector on a slow path from ever reporting. Timing pings on the link before it carries reports might do, and was not built.
