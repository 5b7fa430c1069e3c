# What a restore keeps

A restore makes a second history. Readers, collectors and Alertmanager remember the first, so the two must not contradict each other.

## Late lists that were open

0.5.0 deleted their alerts. After an outage those are all the alerts of a window.

| option | alerts that were read | one final list for each window |
| --- | --- | --- |
| Delete them | Lost | Kept |
| End the list at the restore, with a digest | Kept | Broken: the first history has usually ended it too, differently |
| Keep the alerts, but give the list no digest | Kept | Kept |

The third was chosen. A set that awaited its label was already treated so. `late/so-far` has the alerts, as final and incomplete.
`late` answers 410, and its `next` stops at each such window, so that a follower passes none. The Go client's `FollowLate` reads them.

## Numbers

| option | why not |
| --- | --- |
| Add epochs and the rest to the list of counters that skip | The next new counter would be left out, as these were. |
| Send the lineage beside every number | It changes the reports of collectors that are not upgraded, and of users' own programs. |
| One floor, from the cluster's age in seconds | It fits 32 bits, but edits can make more than an epoch a second. |
| One floor, from its age in milliseconds | Chosen. Events already skipped so. |

Line ids cannot skip, since they index dense lists. They need not: assignments name lines, compact sets carry the lineage, and a merger drops its state when the lineage changes.
`changes --wait` read every epoch in turn, and would have failed at the first skipped number. That 404 now names the next epoch.

## What was left

- Addresses of a change that 0.4.0 had staged take effect when its backup is restored. That is no bug: 0.4.0 also assigned them as soon as they were staged.
- A backup still fails if the settings, addresses or active faults are corrupt on every voter. A running voter has them in memory, and could lend them as it does the epochs.
