# One stalled edit delayed all edits for minutes

Found by the simulator, in seed 820002.

**How it showed.** An edit was confirmed at once, and took effect 12 windows later. A retired line went on alerting, and new ones were not tested.

**Cause.** An edit that misses its window is planned again, with twice the time that its last try took. An earlier one had been on an aggregator that was frozen for 57 s, which fits the 12 windows. No edit takes effect before an earlier one.

**Fix.** The allowance grows at most eightfold with each try.

**Test.** `TestAnEditThatWasStalledIsInForceWithinThreeWindows`.

**Cost.** An edit that really takes over eight times its allowance needs one more try.
