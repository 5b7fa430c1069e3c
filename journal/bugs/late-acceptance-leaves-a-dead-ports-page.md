# An accepted dead port keeps its page, if its collectors hear late

A tester found it on real processes: core5-accept-before-outage-pages-for-good. **It is open.** 0.7.0 never ends that page at all.

**How it showed.** The aggregator was killed just after `accept`, or most of the committee's links were dropped just before. The lines turned blind once the collectors had heard, but the page stayed open.

**Cause.** `Accept.HeardBy` is a guess, made as the acceptance is given. An alert in a later window makes the fault active again, and the tracker keeps such lines.

**Why it was left.** The log cannot tell that alert from one of a fault that began after the acceptance, which must keep its page. Reports would have to say which acceptance they know, and that changes their format. No fix was tried. A second `accept` ends the page.

**Test.** `TestKnownIssueAnAcceptedDeadPortKeepsItsPageIfItsCollectorsHearLate`.
