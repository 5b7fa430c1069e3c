# A slight step at slow polls was learnt

It was a known issue.

**How it showed.** At one poll in two minutes, a step of three times the noise read healthy.

**Cause.** The test for steps was off there, since a daily cycle would pass for one.

**Fix.** It runs where most lines have no cycle. The line is blind for a day, and then alerts.

**Tests.** `TestASmallStepAtSlowPollsIsNotLearnt`.

**Cost.** A few noisy lines with cycles of their own are blind at times.
