# An upgrade ended faults on whole-number gauges

Found by a second tester of the operator's tools.

**How it showed.** A temperature at 68, up from 40, read as healthy once the collectors were upgraded.

**Cause.** A count had been allowed five times the root of its level, and [every whole number was a count](edge-whole-number-rise-reads-healthy.md).

**Fix.** That entry's. Unless the name is one of use, the root also counts for at most four times the series' noise.

**Test.** `TestAWholeNumberThatIsNoCountHasTheUsualTolerance`.

**Cost.** None measured.
