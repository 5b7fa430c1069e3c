# An unused port took the place of a link that was down

Found by a tester of the lines, on real processes. 7d1164d had it too.

**How it showed.** A link's state was also its label, and only the present state was sent. After an outage of any length, a line with an unused port alerted for good.

**Cause.** Once the link's series for up was overdue, its own series for down and the unused port's both contended for its place. The last to come won.

**Fix.** While the link's own next state is held, another interface's series for a state other than up does not contend.

**Test.** `TestAnUnusedPortDoesNotTakeThePlaceOfALinkUnderAStateLabel`. Of 252 mixes of ports, labels, paces and pollers, 102 ended wrongly before and none after.

**Cost.** None known. An outage of up to two polls is [still missed](state-labels-devices-and-sessions.md).

**Still open.** After a restart during the outage, the port that comes first gets the place, as at 7d1164d: `TestKnownIssueAnUnusedPortTakesADownLinksPlaceInARestart`.
Which series fed a metric is not saved, and [saving it failed](interface-added-in-a-restart.md). Nothing else was tried.
