# An outage in a new collector's first minute deafened it

Found by a second tester of the clients and connectors.

**How it showed.** A quarter of the lines were dead for 20 s. A line that died a minute later read as healthy.

**Cause.** A verdict that was withheld as too early did not count as an alert, so its burst was learnt as healthy.

**Fix.** Such a window teaches nothing. Nor do bursts that end together on many lines, however short: they are one outage.

**Test.** `TestAnOutageInANewCollectorsFirstMinuteDeafensNoLine`.

**Cost.** A new collector learns harmless bursts only from those that are too short to alert.
