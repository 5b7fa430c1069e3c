# A line's period was forgotten (U9)

Found by the tester of the console.

**How it showed.** Earlier went back to one hour.

**Cause.** The links left it out.

**Fix.** They carry it.

**Test.** `TestEarlierKeepsALinesPeriod`.

**Cost.** None.
