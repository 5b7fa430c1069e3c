# The relay, tried as a user would

All runs were of real processes on loopback, with 3 to 18 collectors, windows of 1 s, and the config set in the cluster.

## Found and fixed

| what happened | why | the rule now |
| --- | --- | --- |
| Collectors that had lost their disks stayed blind, and missed a link that was down. A move to nine new collectors had not warmed up after 150 s. | A new collector reached its relay up to a second before it had the cluster's config. It did not know which held values were states, and dropped them. The tests had all used a local config. | A new config begins each stream again. The same move then took about a minute, with no blind line. |
| A fault in a poll of 5 minutes read healthy, after the members had been paused for 100 s. | The queue had dropped that poll, and the verdict from the one before still stood. | Each connection tells the test when each series was last polled. If it has not had that poll, the line is blind until the next. |
| A dead relay's lines turned from blind to healthy when it was taken off the table, and their polls went to the collectors. | Its last states still held. | A line that is left with no relay forgets its states. |

To test the missed poll itself would be better than blindness. But the collector cannot tell it from one that it has had, and would count that twice. The rule that was chosen is the one for samples that a Kafka reader has skipped.

## What held

- OTLP delta sums, and gNMI states as Influx lines, through restarts of either side. No restart raised an alert.
- Two collectors of the earlier release among seven. They give no verdict, and the others decide.
- A merger, and a backup and restore. A revocation from after the backup stayed in force.
- Eight edits under load, with three relays. No faulty line read healthy.
- Writes for another relay's lines changed nothing. A revoked relay's lines were blind.
- Stamps that were 4 minutes ahead or behind, or an hour ahead, made lines blind. The relay's own clock was not changed.
- Oversized and malformed writes got a collector's answers, and spoilt neither a stream nor the journal.
- The package has the unit and the settings. `systemd-analyze verify`, `promtool` and the SNMP exporter accept them. The unit was not started.

## The outside audit

It had excused a lost alert after a fault of any relay, so it could not see whether three survive the loss of one. Now the other relays' honest members must be no majority.
On one record with three relays and 16 faults, that checks 321 clear faults in place of 211. All alerted. A summary may also omit only the two counts that the API leaves out at zero.

## Memory

One run of `go run ./lab/relay --for 1290s` shows steps, and no steady growth. The peak includes 28 MiB of the program's file, which was 45 in [earlier runs](relay.md#memory).

| seconds | 90 | 270 | 590 | 630, in the journal's second file | 1,190 | 1,210, in its third | 1,330 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| MiB at most | 174 | 184 | 187 | 193 | 193 | 195 | 195 |

Two new files are too few to show that the steps end. The series and the queue have bounds in the code.
