# Modems that rebooted twice under `--up-to` paged as blind after their repair

**Found by** a tester (`page-up-to-pages-for-repaired-lines`).

**How it showed.** About 28 s after their last repair, 24 lines that answered their pings paged as blind.

**Cause.** A line is blind for a while after its second outage, so its cover ran out. Collectors were asked whether such lines work only if those had an incident.

**Fix.** They are also asked about blind lines whose cover has ended within 10 minutes. A port stays covered while most of those asked work.

**Test.** `TestLinesThatAreBlindAfterTheirSecondRebootStayCoveredWhileTheyWork`.

**Cost.** Up to 240 questions a window, for those 10 minutes, while such lines have no incident.
