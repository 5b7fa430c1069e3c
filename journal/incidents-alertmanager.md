# What Alertmanager is told, and asked

**Problem.** Alerts were sent with an end 4 hours ahead, and their real end for 15 minutes. I read the sender against Alertmanager's
source (`provider/mem/mem.go`, `alert/alert.go`, `api/v2/api.go`, `api/v2/openapi.yaml`, and `DedupStage`), and found four wrong answers:

1. A peer out of reach for over 15 minutes went on showing a resolved or silenced incident, or the warning of one that had escalated.
2. An alert whose incident was lost in a restore was never ended.
3. After 4 hours without a leader, every incident expired, which reads as recovery.
4. An acknowledgement changed an annotation. Notifications are deduplicated by labels, so the pages went on.

**Missed ends.** Only the last was built.

| option | why or why not |
| --- | --- |
| A short life, as Prometheus gives | Any outage of a few minutes resolves everything. |
| Send every end for 4 hours | Where incidents share a group, each notification lists hours of old ends. It fixes 1 only. |
| Send old ends once, from each new leader | An end that the last notification lacked triggers a new one, so a failover pages. Kept for peers that refuse a `GET`. |
| Ask what is shown, and end what should not be | Fixes 1 and 2 with no record kept, and lets the watchdogs fix 3. Chosen. |

Asking adds a danger: a new leader that has not applied the whole log would end a live alert. It now passes a barrier before it reads.

**Acknowledgements.** An engineer expects the pages to stop, the incident to stay open, and a page if it gets worse.

| option | why or why not |
| --- | --- |
| A label, for routes to match | It is a new alert: the old one resolves, which closes the ticket. |
| End the alert | The same, and it says that a fault is over. |
| A silence in Alertmanager, on cluster, incident and severity | The alert stays firing, and an escalation is not matched. Chosen. |

The silence is made before alerts are posted, and lifted after their end is. An outage gets none: the next outage has the same labels,
and may leave no leader to lift it.

An acknowledgement used to stand for ever. That would now mute an incident that came back, or grew from a port to a region, so those
end it. Old logs must replay as they did, so this is a new kind of command. I first used that kind for every window, which would have
kept any upgraded cluster from going back to the first release. Using it only where the leader saw an acknowledgement left a race with one
that was being committed, and it was held back while a new aggregator had not been heard: both left a reopened incident silenced. It is now used for every
change that would end an acknowledgement, and an added aggregator starts at the cluster's level.

An aggregator listed at `init` and never started has no known level, and holds that command back. It cannot be given the founder's: the first release runs from a
newer `init`'s folder, and would stop at the denser records, which such a cluster begins at once. So the sender reads the incident's history, and makes no silence
for an acknowledgement that news has overtaken. That needs no command, and covers a long upgrade too.

**The end of a long acknowledgement.** Alertmanager keeps a notification's record for two repeat intervals (`SetNotifiesStage`), and without one it
says nothing of an alert that is only resolved. With its clean-up run every second, version 0.25 sent no "resolved" after a silence of four intervals.
Only a "firing" notification makes a new record, so one more cannot be avoided.

| option | why or why not |
| --- | --- |
| Ask for a long `repeat_interval` | The default would stay wrong. |
| Lift the silence now and then | It pages throughout the acknowledgement. |
| Lift it at the end, and fire for one more flush | One notification, and an end that is a group interval late. Chosen, only where the record may be gone. |

The wait runs from the lifted silence's own end time, so a new leader finishes it. I first did the same for any Alertmanager that had started after the
alert. That paged from a peer that had merely joined late, which cannot be told from one that lost its storage.

**An end that paged.** Reading `Put` again, in version 0.35: an alert that does not overlap the stored one replaces it. All outages have the same labels, and an end is sent for 15
minutes. So after an outage the leader ended a cut-off aggregator's alert every 15 s, and the aggregator raised it again. The leader now sends no outage's end while a
watchdog's alert is shown.
