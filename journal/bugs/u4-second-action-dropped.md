# A second action was dropped (U4)

Found by the tester of the console.

**How it showed.** A click on Acknowledge just after sending a note did nothing.

**Cause.** Every click within 0.7 s of any action was taken for the second of a pair.

**Fix.** Only a click in the same spot as the one that acted is. Forms run their actions in turn.

**Test.** `TestANoteAndAnAcknowledgementInQuickSuccessionBothHappen`.

**Cost.** None.
