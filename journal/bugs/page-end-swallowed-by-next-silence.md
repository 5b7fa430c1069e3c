# A silence just after a page's end swallowed it

**Found by** a tester, with a real Alertmanager.

**How it showed.** A page was acknowledged, and its node silenced in Alertmanager 3 s later. The pager was never told "resolved".

**Cause.** Alertmanager holds an end until its group's turn, and drops it if it is silenced by then. Quorvet learnt of silences only from the firing alerts.

**Fix.** Once an end's turn is over, the leader lists Alertmanager's silences, the expired ones too. If one can have met the end, that is sent again after the silence, with no new ring.

**Test.** `TestASilenceInAlertmanagerJustAfterAPagesEndDoesNotSwallowIt`, on 40 seeds with changes of leader. The tester's case passes.

**What the first fix broke.** A second end made Alertmanager repeat a later page of the same incident (`v3p-delivered-end-rings-later-page`). None is now sent beside one: `TestAnEndIsNotSentAgainBesideALaterPageOfItsGroup`. A receiver that follows single alerts, and not groups, may then keep the earlier page open.

**Cost.** One list of silences for the ends that are due together, and one every 15 s while an end is held. A restart of Alertmanager in that time rings the page once more.

**Left, by reading.** An inhibition can do the same, and no list shows past ones. A silence that outlasts twice the route's `repeat_interval` makes Alertmanager forget the page, so the second end tells nobody.
