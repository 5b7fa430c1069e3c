# After lost disks, a repaired line with two links stayed blind

Found by the tester of the clients.

**How it showed.** A line had `link_up` for `wan` and `lan`. One went down soon after its collectors lost their disks. After the repair the line was blind for good.

**Cause.** The two had read alike, so the reserve knew them by one name. The fault parted them, and its hand-over had both. An heir was told all three names, and waited for a third series.

**Fix.** A reserve adds no name that the hand-over has in parts.

**Test.** `TestAReserveAddsNoSeriesThatAFaultHasSincePartedInTwo`.
