# A dead link that was read back passed for a replaced one

**Found by** reading [the fix that caused it](vf-second-link-taken-for-replaced.md). It was a known issue, and in no release.

**How it showed.** A line's link died, and had no counters. A second link began later, and had some. A new collector called the line healthy, behind Kafka or a relay.

**Cause.** A failed state counted as replaced if only a later sibling's labels were polled. That guess is also true of a dead link.

**Fix.** One rule, with proof: a state is replaced only if polls with its labels ended before those with its sibling's began.
A collector notes the labels of Kafka's old polls. A relay keeps one stopped series as a witness until the state has its successor, and its members take its word.
With no proof the line is blind. Two more ways to health were closed: such a state was retired as one that had stopped, and its first window had no objection.

**Tests.** `TestADeadLinkThatIsReadBackIsReplacedOnlyIfItsPollsWere`, `TestAStateIsReplacedOnlyIfItsPollsWere`.
Four older stories had a replaced modem with no counters, which is the same input. They now have one poll of them. Somebody else checked that, and asked that the new modem's cut must still alert. It did not after an old dying gasp, which is fixed.

**Cost.** A replaced modem's line is blind at a new collector if the topic has its last state and none of its polls, or it lived for under four polls behind a relay. `accept` ends that.
A member that connects within three polls of the change is blind on that line until its next connection. A collector keeps up to 32 sets of labels for a line.
