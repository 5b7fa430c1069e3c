# Anchors, tested from outside

An independent test. Real processes, with windows of 0.5 s, and 68 lines of 17 kinds: links by name and by number, several interfaces,
channels, probes under two jobs, states as codes and as words, errors, a rate and a delay. Of each kind one line failed before an event, one as it ended or in it, and two stayed well.
Then all were repaired. Each event ran once, and three of them again after the fixes.

The events: all collectors replaced, alive and dead; an evacuation; all disks lost, with and without two liars of five; a restore with all disks lost;
and folders of 0.4.0 upgraded, then replaced or wiped.

No line that was well alerted.

| found | then |
| --- | --- |
| An undeclared code within a tenth of its anchor passed for it. The line read healthy, and alerted after its repair. | Fixed: a code does not drift. |
| Two jobs that also differed in `instance` had other keys on each collector, so no anchor. A fault was learnt. | Fixed: a key has only the labels that it needs, and `job` first. Series that differ only in a label of each collector's own still get no anchor. |
| A faulty line that was added after a backup read healthy after the restore. The collectors had dropped its baselines when it left them. | See [anchors](anchors.md). |
| After lost disks, a second probe that had just died read healthy for two windows, and a standing fault in errors for one. | Passed on, with the next. |
| A probe that dies while its collectors have no baselines is blind for the whole outage, and so is a link that is down in an evacuation. | By design. |
