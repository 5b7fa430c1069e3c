# A label can be read long after the alerts that it calls published

**Found by** the tester of the core.

**How it showed.** The network split between a set's commit and its label's. The set, with no undecided line, was readable after 1 s. The record and the empty late list were readable after 45 s, as `published`.

**Cause.** A label is part of the answer, so it is chosen before the commit that makes the answer readable.

**Why no fix is complete.** Take two runs in which a majority has stored a `published` label in time. In one, the leader hears so, serves a reader, and dies. In the other it dies a moment sooner, and the rest elect nobody for a minute. The survivors cannot tell these apart. They must keep the label, or the first reader has seen other bytes. So in the second run it is first read late. A third commit only moves the gap, and would have passed this one script without curing anything.

A second developer checked this. It needs only that a label is in the bytes which every reader gets, and that no commit has a bound.
If every aggregator comes back, they could learn together that none served the label, and change it. With one dead they cannot, so that too would cure only the script.

**Fix.** None, so the case still shows. What the label does prove is that every alert was readable in time: the set's at `set`, and the late ones at `late/so-far`.

**Tests.** `TestKnownIssueALabelCanBeReadLongAfterTheAlertsThatItCallsPublished`.
