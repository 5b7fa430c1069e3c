# A gossiping Alertmanager that is out of reach rings an ended page again (open)

**Found by** the second test of paging. It rang 5 s after the other had sent "resolved".

**Cause.** Alertmanagers share what they have sent, but not their alerts. The one that missed the end sees a page that nobody has been told of.

**Fix.** None. Holding the end back would let a dead Alertmanager keep every page open. A silence does gossip, and could be tried.

**Test.** `TestKnownIssueAGossipingAlertmanagerThatIsOutOfReachRingsAnEndedPageAgain`.
