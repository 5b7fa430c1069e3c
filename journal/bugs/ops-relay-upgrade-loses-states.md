# An upgraded relay ignored its journal

This is ops-relay-upgrade-loses-states. No release had it.

**Found by** reading the code, and a tester.

**How it showed.** After an upgrade from 0.7.0, every line with a state that is sent on change was blind.

**Cause.** The journal's folder got a new number, and nothing read the old one.

**Fix.** The folder is renamed. If both exist, the operator has gone back in between, and the old release's is the current one.

**Test.** `TestTheJournalOfTheFirstReleaseOpensWhole`, with a journal that 0.7.0 wrote.

**Cost.** 0.7.0 cannot read it afterwards, so send the states again after going back.
