# With four aggregators down, a collector could keep only one link

**Found by** the tester of the core, as a lead.

**How it showed.** With four of its first five aggregators down, a collector sent no second copy of its reports, although others were up.

**Cause.** It looked past the first five only while it had no link at all.

**Fix.** It also does while it has just one, a dial at a time, unless a nearer aggregator has turned a handshake away. That means a rush, to which more dials would only add.

**Test.** `TestAReportHasItsCopyThoughFourOfTheFirstFiveAreDown`. On real processes, with four of seven killed, it has two links where it had one.

**Paused aggregators** were then taken for busy ones, as the tester of the core noticed. A handshake that times out no longer counts as turned away (`TestAReportHasItsCopyThoughFourOfTheFirstFiveArePaused`).

**Cost.** Such a collector tries the far aggregators until one answers.
