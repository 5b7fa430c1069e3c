# A gauge that had only risen fell unseen (K15)

Found by the project's own trials.

**How it showed.** A count of registered terminals grew slowly, and then fell from 500. The line read as healthy.

**Cause.** A series that only rises is read as a counter, and any fall as its restart.

**Fix.** Two things can show that it is a gauge. One is a name such as `registered_onts`. The other is a fall that no restart explains:
it ends far above all that the series has ever gained. The level before that fall becomes its baseline (`fellPartWay`).

**Test.** `TestAGaugeThatHasOnlyRisenAlertsIfItsNameOrItsFallShowsItsKind`.

**Cost.** A nearly idle counter with no counter's name alerts if its device goes back to a total that it had saved.

**Still open.** Under an unknown name, a fall to zero is sample for sample an idle counter's restart: `TestKnownIssueAGaugeThatHasOnlyRisenFallsUnseen`, which now uses such a name.
