# At slow polls, scattered lines that go blind open no incident

**Found by** the tester of pages.

**How it shows.** 2,000 lines are polled every 30 windows, each at its own moment. The samples of 200 scattered ones stop. Each window names them as blind, but no incident opens.

**Cause.** `scatteredBlind` counts the lines that went blind in two windows. These lose their verdicts over a whole poll.

**Tried, and not kept.** Counting all newly blind lines, of up to 20 windows, opened the incident. But it also paged for a steady trickle of two lines a window, as of modems that are switched off.
In effect it divides the threshold by nine, at any polls. Left to try: compare the rate with the fleet's own usual rate.

**Test.** `TestKnownIssueScatteredLinesThatGoBlindOnSlowPollsOpenNoIncident`.
