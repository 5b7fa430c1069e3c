# Work that ended inside its silence paged

**Found by** a tester of paging, with a real Alertmanager.

**How it showed.** It did so with a lag, after an outage of the cluster, and beside other silenced work.

**Cause.** A silence ended by the clock, and was judged by the last decided window, for all of an incident's lines together. Any doubt paged.

**Fix.** Each line is excused until a window shows it unwell, from the last of its own silence on. A line that bounced during the work pages when it next fails, or at once if it has failed four times in 32 windows.

**Test.** `TestWorkPagesOnlyIfItOutlastsItsOwnSilence`.

**Cost.** Work that overruns pages a lag later. For six windows after an outage of the cluster, blindness alone does not end the excuse.
