# A silence in Alertmanager just after a page's end swallows it (open)

**Found by** a tester (`page-end-swallowed-by-next-silence`). 0.7.0 has it too.

**Cause.** Alertmanager holds an end until its group's next turn, and drops it if it is silenced by then. Quorvet learns of silences only from the list of firing alerts, which no longer has that one.

**Fix.** None yet. Reading its silences, expired ones too, before an end settles would show it.

**Test.** `TestKnownIssueASilenceInAlertmanagerJustAfterAPagesEndSwallowsIt`.
