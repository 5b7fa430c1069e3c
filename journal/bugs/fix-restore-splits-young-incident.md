# A restore gave a young fault a new incident

**Found by** the tester of the fixes. It was a regression of the rule in `split.go`.

**How it showed.** A port died shortly before a backup, which was restored over 100 windows later. Its incident resolved, and another paged for the same lines.

**Cause.** A line's onset was counted in the windows that the tracker had seen, and the page's age in window numbers. A restore skips numbers, so the fault seemed to begin long after its own page.

**Fix.** The history keeps the number of each window that it remembers, and the onset goes by that.

**Test.** `TestAYoungIncidentOutlivesTheWindowsThatARestoreLoses`.

**Cost.** 32 numbers in memory. No format changes.
