# Codes for no reading were misread

**Found by** a tester, by hand (H10 and H11).

**How it showed.** One VDSL2 band that turned to "unavailable" alerted for good, and so did Huawei's light while its run status was up. And ZTE's 65535000, for no signal at the OLT, read healthy.

**Cause.** Two such codes in a row were always a fault. ZTE's was not in its profile.

**Fix.** While all of a line's links are up, and polled soon enough to show a cut, such a sample is as if it had not come. Elsewhere it is still a fault, and so is a code that is a level too low to measure. The profile has ZTE's code.

**Test.** `TestNoReadingIsUnknownOnlyWhileAStateShowsTheLineUp`.

**Cost.** A line whose level stays unread is blind after three polls, until it is accepted or the metric is optional.
