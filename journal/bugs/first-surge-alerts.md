# A household's first surge alerts, and so does the end of its first long download

**Found by** the project's own tests. Both are **open**.

**How it showed.** A line among trunks alerted in 99 of its first download's 100 windows. One among households alerted when a download of over four hours ended, or a shorter one ended in silence.

**Cause.** Until a line has shown sessions, it is taken for a trunk. A trunk's flood and its collapse give the same samples.

**What failed.**

| attempt | the household | the trunk |
| --- | --- | --- |
| No verdict for four hours on a rise to over five times | No alert in 100 windows | A thousandfold flood has the same samples, so it lost all 99 alerts. |
| Among households, none on any fall to keepalives or to zero | Both cases are blind. | A collapse alerted in none of 50 windows, where it had in all. |
| The same, but not to zero | Only the first case is blind. | The same. |

**Tests.** `TestKnownIssueAHouseholdsFirstSurgeAlerts`, `TestKnownIssueTheEndOfAHouseholdsFirstLongDownloadAlerts`. The trunk that collapses is in `TestASecondSessionShowsAHouseholdWhoseFirstWasLong`.
