# One modem that is off hides the repair of a port of four lines

The record check found it, and its tester repeated it: record5-off-modem-keeps-repaired-port. **It is open.** 0.7.0 has it too, and alerts throughout.

**How it showed.** A port of four lines lost 1 dB. One modem was switched off, and the port was repaired. It alerted for another minute, and its ticket stayed open until that modem came back.

**Cause.** `Gauges.test` and `Gauges.repaired` both need four current lines, so three that are back at their levels count for nothing.

**Why it was left.** Those two also decide when a fall is dropped for want of lines. A mistake there would end a real fault, where this bug only keeps a ticket open. No fix was tried.

**Test.** `TestKnownIssueOneModemThatIsOffHidesTheRepairOfAPortOfFourLines`.
