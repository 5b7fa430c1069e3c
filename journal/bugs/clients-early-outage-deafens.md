# An outage in a new collector's first minute deafened it

Found by a second tester of the clients and connectors.

**How it showed.** A quarter of the lines were dead for 20 s. A line that died a minute later read as healthy.

**Cause.** A verdict that was withheld as too early did not count as an alert, so its burst was learnt as healthy.

**Fix.** A burst of 15 probes in a line's first windows teaches nothing. Nor do bursts that end together on many lines, however short: they are one outage.

**Test.** `TestAnOutageInANewCollectorsFirstMinuteDeafensNoLine`.

**On the way.** Leaving out every withheld burst hid how long harmless ones last, and two more drills were invalid with seed 91. The ends of bursts were first compared in each line's own polling interval, which only real probes' jitter showed to be wrong.

**Cost.** None measured.
