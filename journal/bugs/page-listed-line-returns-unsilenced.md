# Lines that were retired and put back dropped out of a silence that listed them

**Found by** a tester (`page-listed-line-returns-unsilenced`).

**How it showed.** Twenty listed lines were retired and put back. They then paged within the silence's hours, and `report` counted their time as faulty.

**Cause.** A list has ids, and a line that returns gets a new one.

**Fix.** The index of silences, and reports, also hold each later id of a listed name. What is stored has not changed, so older silences gain that too.

**Test.** `TestASilencesListFollowsItsLinesByTheirNames` (seeded).

**Cost.** Nothing while no line is retired. Otherwise each index goes through its lists, or the retired lines if those are far fewer, whenever ids have been added. That was not timed.
