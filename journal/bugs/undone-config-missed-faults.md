# Undoing a config missed four kinds of fault

Found by the tests of the first fixes to undoing.

| how it showed | cause | fix |
| --- | --- | --- |
| Two tolerant configs in a row hid a fall for good. | Only the last config's levels were noted, and only that very config brought them back. | A series keeps a day's levels, and any tightening brings back the oldest. |
| So did one, if the line moved. | The tolerated level became the anchor, and the heir's baseline. | The noted level stays the anchor for that day. An heir notes an anchor that only its tolerance lets it leave. |
| A dead link that was ignored during a move read healthy. | Its anchor said that nobody need wait for it. | A state that is sent on change, and was ignored, is awaited. |
| A fall in traffic was learnt. | Traffic was not noted, since it moves with the time of day. | It is, and a fall to under a third of its least counts, as after a silence. |

**Tests.** `TestUndoingAConfigBringsBackWhatItHid`, `TestAToleratedFaultAlertsOnceItsConfigIsStrictAgain`, `TestAStateThatWasIgnoredInAMoveIsUnknownUntilItIsSent`, `TestAFallInTrafficThatBeginsUnderAMistakenConfigIsNotLearnt`.

**Failed first.** Restoring all of a series' levels, newest first. A level that was noted under the mistake has the fault within its range, and kept the older one out.

**Cost.** Up to four noted levels a series, for a day after a change. Tightening a tolerance can raise an alert for a step of the last day.
