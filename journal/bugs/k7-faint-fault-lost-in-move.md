# A faint fault could stop alerting after a move (K7)

Found by the project's own audit and notes.

**How it showed.** Heirs missed 3 of 500 faint faults that the old collector had.

**Cause.** A new collector knows less of the noise, so its evidence was weaker, and it called the line healthy.

**Fix.** A series that has departed stays so until its level is found back, and an inherited fault counts as departed. Heirs now keep 500 of 500.

**Test.** `TestAnHeirKeepsEachFaultAndSeesEachRepair`, which no longer allows a miss.

**Cost.** None.
