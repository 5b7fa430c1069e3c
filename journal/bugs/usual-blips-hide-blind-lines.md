# Usual blips hid scattered lines that stayed blind

**Found by** comparing the manuals of two releases.

**Cause.** The usual rate counted every line that went blind, however briefly.

**Fix.** Lines that stay blind for 2 minutes are also compared with their own usual rate. Weighting the one rate by duration would have left the bar at about 50 lines in the test, which has 30.

**Test.** `TestUsualBlipsHoldBackNoPageForScatteredLinesThatStayBlind`.
