# A line alerted for good after it redialled

**Found by** a tester of the metrics.

**How it showed.** The agent kept the old row of `pppoe-wan` as down, beside the new one.

**Cause.** Two rows that ran side by side were two interfaces.

**Fix.** Of the rows with one name, only those that are up are interfaces of their own, and one that is up replaces one that is down. The interface's other metrics follow its state.

**Test.** `TestAnInterfaceIsJudgedByItsRowThatIsUp`, `TestTwoInterfacesWithOneNameFailSeparately`.

**Cost.** The poll in which the old row goes down still alerts. A new collector takes two interfaces with one name for one, while either is down.
