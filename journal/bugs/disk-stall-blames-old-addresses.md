# While most disks stalled, lines were blamed for their old addresses

**Found by** the third test of clients' records, once its load gave modems new addresses.

**How it showed.** Eight healthy lines had 62 alerts in one run. A dead line whose address had gone to a stranger read healthy for 14 windows.

**Cause.** No edit can be made while most voters' disks stall. But the leader stays, and so do the links, so collectors knew of no outage.

**Fix.** A leader whose proposals have made no progress for 3 s says so in its heartbeats. Every aggregator then tells its collectors each second, in a new frame, and they treat that time as an outage.
That alone left one false alert, since an idle leader proposes nothing until the close. So it now makes an empty commit 6 s before each.
Closing the links would need no new frame. But one slow commit would then make a whole fleet shake hands again.

**Test.** `TestAddressesThatChangeWhileDisksStallMisleadNoCollector`, `TestCollectorsTakeAStallOfMostDisksForAnOutage` and `TestAStallHoldsOnlyTheReportsThatRestOnProbes`.

**Cost.** One more commit a window, in clusters with addresses or labels. After any commit that takes over 3 s, probing collectors held their reports for 7 to 8 s, which [has since been narrowed](slow-disks-hold-all-probed-reports.md). Collectors of 0.5.0 ignore the frame, and still have the bug.
