# A late list that committed late was labelled published

**Found by** the tester of the core.

**How it showed.** The majority died as the last report came. The list and its alert could first be read after 28 s, as `published`.

**Cause.** The label was chosen when the list was proposed.

**Fix.** A list that can still be on time takes two commits. The first has its alerts, which `late/so-far` serves. The leader labels it only after it has seen that one succeed. No command changed.

**Tests.** `TestALateListThatCommitsLateIsDeferred`, with an alert and without.

**What is left.** [The label's own commit](core-empty-late-list-published-late.md) can be held up.

**Cost.** One more commit before a list with undecided lines is final. Late alerts come no later.
