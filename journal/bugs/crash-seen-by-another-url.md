# An acknowledged page never resolved, if aggregators knew a crashed Alertmanager by different URLs

**Found by** the tester of pages. It is a gap in [an earlier fix](acked-end-lost-in-crash.md).

**How it showed.** Alertmanager was killed after an acknowledgement. A peer's path reached it first when it was back. The pager never got "resolved".

**Cause.** What is known of silences is kept by URL. The borrowed path knew of none, and made a plain one. The leader's own path then found a silence, and saw no loss.

**Fix.** A plain silence that began after the restart is not the one that Alertmanager had. The leader's path adds the one that records the loss.

**Test.** `TestACrashIsNoticedThoughAnotherURLHasMadeTheSilenceAgain`.

**Cost.** In that case there are two silences for one alert.

**Still open.** If the path that saw the first silence does not return, no other knows of it: `TestKnownIssueACrashThatOnlyAnotherURLSeesLeavesAPageOpen`.
A borrowed path also keeps its record after another has told the end, so a second crash soon afterwards fired the alert once more.

**Tried, and not kept.** A path with no record of its own, and no silence, used that of another URL if its Alertmanager had started later. That mended the known issue's test.
But a second Alertmanager that had been down at the acknowledgement then fired after the incident's end, though it had never paged. Both were seen with stand-ins, and not on real processes.
Left to try: learn before a crash which URLs state the same start, and share a record only among those.
