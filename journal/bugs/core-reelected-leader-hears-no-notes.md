# A re-elected leader heard no notes

**Found by** a second tester of the core.

**How it showed.** Each leader was cut off for 1.5 s at a close. About one set in five lost weak faults.

**Cause.** The connections that carry notes to the new leader were still backing off from its own cut, as the tester showed with `ss`.

**Fix.** [The same bug](leaders-cut-in-turn.md) has the fix and the test. The case now loses faults in none of 50 windows.

**What is left.** With a minority of its peers in backoff, a leader goes on without them. With five aggregators, one of each committee's three owners is then among those that answer. With more, that need not hold.

**Cost.** Such a window takes about 1.1 s.
