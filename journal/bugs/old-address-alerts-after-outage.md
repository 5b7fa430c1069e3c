# A line that moved in an outage alerted for its old address

**Found by** the tester of collectors, in two ways.

**How it showed.** A healthy line got a new address while the aggregators were down, and it was put in time. The line had 21 late alerts if another modem had since got the old address, and 35 if its poller wrote `ping_percent_packet_loss`.

**Cause.** Only a silence that still lasted was retracted, and only in a metric named `probe_success`.

**Fix.** Probes are known by what they measure. Each kept verdict remembers when its trouble began, and is retracted if the change of address can explain that. An answer from the old address no longer hides the silence before it.

**Test.** `TestNoSilenceOfAnOldAddressAlertsAfterAnOutage`.

**Cost.** Partial loss or a longer delay that began in the outage, at an address that the line then left, is blind too.

**Still open.** Reports that call a line healthy are not held after an outage. So a dead line reads healthy in its last sets, if another modem answers at its address: `TestKnownIssueAStrangerAnswersForADeadLineDuringAnOutage` (since [fixed](stranger-answers-in-an-outage.md)).
