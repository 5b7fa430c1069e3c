# After an evacuation, a repaired port got a ticket for each line

**Found by** a tester of the operator's tools, on real processes, as `ops-repair-after-evacuation-opens-tickets`.

**How it showed.** Two ports were one page, and their committee was evacuated. Five windows after the repair, the eight dim lines each got a ticket, though they were well.

**Cause.** A page's last blind lines wait only if their collectors say that they work. These were not asked about, since they had not alerted of late. Nor would the answer have counted: new collectors say "warming up" of a level, and said nothing of pings.

**Fix.** They are asked about whenever as many lines have lately been repaired as still alert. A collector now says "recovering" of a line that has not been calm for long enough. Either answer lets the lines wait, for up to 32 windows as before. Neither counts as a pause, so neither can end an acknowledgement.
My first try added only "recovering", and the case still showed.

**Tests.** `TestLinesThatWereBlindUntilTheirRepairGetNoTicketsOfTheirOwn` and `TestACollectorSaysWhyAnEvacuatedLineIsBlindAfterItsRepair`.

**Cost.** If such a line is in fact still faulty, its ticket comes up to 5 minutes later, and the page stays open meanwhile. Older collectors do not give the new answer.
