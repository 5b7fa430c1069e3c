# A line whose address was emptied alerted as dead

**Found by** the tester of metrics, as a lead. The tester of collectors showed it with the blackbox exporter.

**How it showed.** A lease ended, and the line alerted for good under a TCP probe.

**Cause.** `/targets` gave the line's name in place of the address, and the exporter could not resolve it.

**Fix.** Names stand for addresses only at a collector whose lines have never had one.

**Test.** `TestALineWhoseAddressIsEmptiedIsNoTarget`, `TestNamesAreNoTargetsWhenEveryLeaseHasEnded`.

**Cost.** An inventory can no longer mix addresses with names that are hosts.
