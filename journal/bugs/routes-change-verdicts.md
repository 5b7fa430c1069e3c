# What the four routes found

**Found by** [`TestARelayChangesNoVerdict`](../a-relay-changes-no-verdict.md). Each row failed a seed before its fix, and that test is its guard.

| how it showed | cause | fix |
| --- | --- | --- |
| A repaired line alerted for good, or stayed blind, if its job was renamed twice or during a fault. | A state followed only the one change of labels that a series had last taken over in. | [The rule of the polls' periods](read-back-dead-link-passes-for-replaced.md) |
| A link that was down read healthy, and then blind for good, after two renames. | Only the first successor was told that the link had worked. | All are, and a verdict as an unused port no longer stands. |
| A dead link read healthy in the window of a backlog. | The old poller's last polls passed it, while the new one's waited to take over. | A rival that finds the link down objects, once the source is overdue. |
| New collectors were blind for good: "its earlier collectors were sent a series that this one is not". | A state's anchor was named by the labels that told it from those that it had replaced. | A replaced state has no anchor, and no say in names. No anchors are offered while the polls have yet to show a change. |
| Lines were blind for twice as long as their poller had paused, if it then got a new pod. | Only the old stream could clear its mark. | A takeover clears it. |
| After a cut from Kafka, a state was "lost" until it was sent again. | An earlier poller's record was given after a later one's, and seemed backdated. | A record that a later one has overtaken is only read back. |

**Cost.** A line's anchors wait for up to four polls after a state of it gets a sibling. Anchors that 0.7.0 stored under such names stay until the committee offers them again.
A relay's series has 8 more bytes.
