# After a flap, a new outage in the same place paged nobody

**Found by** the tester of the fixes.

**How it showed.** An old incident began to recover, and relapsed. A node that died in the next 5 minutes joined it with no page.

**Cause.** A relapse from `recovering` sends no page, but it made the incident young, as if it had just paged.

**Fix.** While a critical incident is young only by such a relapse (`justFlapped`), it refuses clear faults and large groups that it never had. It takes its own lines back (`rejoin`), and neither widens nor merges.

**Test.** `TestAFlapHidesNoNewOutage`. `TestTheLinesOfAFlapStayInTheirIncident` guards the relapse itself.

**Not chosen.** Counting from the last page in `split` too. By reading, that would split off the very lines that came back.

**Cost.** In those 5 minutes, a new clear fault of one line gets an incident of its own.

**A second way in.** An outage that began in the very window in which old lines came back was grouped with them, and joined too.
Now an incident that comes back without a page takes only its own lines of a group (`share`), and the rest are grouped again. `TestAnOutageThatBeginsAsOldLinesComeBackPages` failed in 10 of its 12 cases before.

The tester of the clients showed the same with a recovering node that then died whole.

**A third.** The same tester found that one old line, coming back late, made the flapping incident absorb a new one that had just paged. The pager got "resolved" for a dead port.
The first fix had let it merge in any window in which one of its own lines came back. That exception is gone: `TestANewOutageNeverMergesIntoAFlap`.

**Limits.** With polls 30 windows apart, a wide relapse still paged under a new number. That has [its own entry](wide-relapse-pages-again.md).

**Ruled out.** A port of weak, slowly polled faults was suspected to vanish in a summary. It pages in all 15 cases of `TestAWeakPortPagesBesideASummary`, before this fix too.
