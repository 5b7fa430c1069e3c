# An election rang an ended page again

**Found by** a random story with two gossiping Alertmanagers, where ended pages rang again as the leader changed.

**Cause.** A new leader took the first Alertmanager that answered for the only one running. If that was not the page's witness, it fired the page again.

**Fix.** It waits for the others, for up to 15 s.

**Test.** `TestANewLeaderHearsFromEveryAlertmanagerBeforeItFiresAnEndedPageAgain`.
