# A list beyond the horizon said complete (L4)

**Found by** the code reviewer.

**How it showed.** By reading, and a unit test.

**Fix.** [The same bug](core-complete-after-long-outage.md) on real processes has the cause, the fix and the tests.
