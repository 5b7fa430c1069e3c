# A line that kept failing got a new ticket after two hours

**Found.** By a review of tests that had been loosened.

**Cause.** The tracker remembered for three hours only alerts that had got no incident. A clear fault that had gone to the summary left no trace, so after a quiet hour its return looked sudden.

**Fix.** Those are now noted too, under a topic of their own. A line that went there twice returns there.
I first noted them with the other alerts. A line with weak faults then got no ticket when it died outright, which an older test caught.

**Test.** `TestALineThatKeepsFailingIsBackInItsSummaryAfterTwoHours`.

**Cost.** One more set of lines for each 5 minutes of the last three hours. A line that fails less often than that still gets a ticket each time.
