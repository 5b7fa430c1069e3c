# An acknowledgement just after a silence in Alertmanager stopped all paging

**Found by** the tester of the paging fixes, by reading, and then in two of two runs with two real Alertmanagers. No release has it.
A page began under a silence in Alertmanager, rang when that was expired, and was acknowledged. The next outage got no page or ticket, and `quorvet status` showed nothing wrong.

**Cause.** One Alertmanager had reported the page as firing, while the other's last report still had it silenced.
One rule struck the second out as a witness, and another put it back. The leader plans until nothing changes, so it committed for ever and sent nothing.

**Fix.** A run that would not pass an end on neither stays a witness nor becomes one.

**Test.** `TestPagingGoesOnAfterAnAcknowledgementThatCloselyFollowsASilenceInAlertmanager`, and `TestAPlanComesToRestWhateverAlertmanagersReport` for any other pair of rules.

**Cost.** None.
