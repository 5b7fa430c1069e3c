# A dead line with no baselines stayed blind if it was repaired during a restart

A lead from earlier work, which the developer of the moves reproduced.

**How it showed.** On real processes, a dead line was evacuated, and repaired while its new collectors restarted. It stayed blind until it was accepted.

**Cause.** Such a line's first answer counts as its repair if it had not answered for three windows. That count was not saved.

**Fix.** It is, and reaching three brings the next save forward.

**Test.** `TestARestartHidesNoFirstSignOfLife`. It also covers a level of zero and one with no reading, which needed no fix.

**Cost.** One more number in `doubts.json`.
