# A backlog was ranked against old faults (L7)

**Found by** the code reviewer.

**How it showed.** By reading, and a unit test.

**Fix.** [The same bug](edge-backlog-contested-reads-healthy.md) on real processes has the cause, the fix and the test.
