# New lines paged as blind if their light was polled more slowly than others'

**Found by** a tester: the case `use-slower-light-pages-as-blind`.

**Cause.** A gauge with one sample was called stopped after three of the other lines' polls. The manual allows its second poll 15 minutes.

**Fix.** It is missed only after one and a half times that, or three of the others' polls if those are longer.

**Cost.** A light that is polled once and never again leaves its line to its other metrics for 22 minutes. It had no baseline to be tested by in that time.

**Tests.** `TestANewLinesLightMayBePolledMoreSlowlyThanOthers` fails without it, and `TestALightThatIsPolledOnlyOnceIsMissedInTime` bounds the cost. The case and its control pass.
