# A thin window just after an outage held ready ones for 8 s

**Found by** a tester's check of its record, as the case `record-thin-windows-hold-ready-ones`. 0.7.0 has it.

**How it showed.** With windows of 1 s, most collectors had no report on the first window after an outage. It took 9.2 s, and the full ones behind it waited.

**Cause.** Only windows that had closed in the outage gave way to a later one. This one had not, but it waited for the same turnout.

**Fix.** Any window that waits for the return from an outage gives way, 2.2 s after the close of a later one that is ready.

**Test.** `TestAThinWindowJustAfterAnOutageHoldsNoLaterOneThatIsReady` took 8.7 s before. In the case, the first full window now takes 2.2 s.

**Cost.** Reports that come after that give late alerts, and not the set's. Windows of 10 s never overlap so.
