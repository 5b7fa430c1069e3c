# A restore paged for outages that were repaired since the backup

**Found by** the tester of the operator's tools.

**How it showed.** An outage was open at the backup, and was then repaired. After a restore it paged again, and resolved 24 windows later.

**Cause.** The restored cluster sent what it last knew. The news of the repair was lost with the windows.

**Fix.** An incident from before the lost windows is *unconfirmed* (notify/restored.go). It fires on if Alertmanager still shows it, and is not raised otherwise.
It is confirmed by a window in which a quarter of its lines alert, or by being still open after 32 windows.

**What failed on the way.** Holding it until one of its lines alerts was first turned down, since its lines can be blind for long. The 32 windows bound that.
One line is also too few: at full size, a false alert falls within a given node about every seventh window.

**Tests.** `TestARestorePagesForNoFaultThatWasRepairedSinceTheBackup` fired for 189 s before. The three beside it guard the faults that do stand.

**Cost.** A fault that Alertmanager has lost pages with the first window after the restore, not before it. If its lines are blind, that takes 5 minutes.
