# SmokePing's totals hid light loss and moderate delay

**Found by** the project's own manual.

**How it showed.** Loss under 15%, and a delay that less than doubled, read healthy.

**Cause.** Each total was tested as a rate, which varies with the number of pings between two polls.

**Fix.** The totals of one poll are paired, and give its loss and its mean delay. A ping that is under way at a poll is not lost.

**Test.** `TestSmokePingsTotalsShowLightLossAndAModerateDelay`.

**Cost.** Three more series a line.
