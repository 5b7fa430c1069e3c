# Bursts of errors at every third poll were missed

Suspected in a review of the collector's test, and reproduced by a developer.

**How it showed.** A line with an error in 20 s, polled every 10 s, began to have 500 at every third poll. Over half of its next 400 windows read as healthy. At every fifth poll, all did.
A line with more everyday errors alerted at each burst, but now and then read as healthy between two.

**Cause.** There were two. Steady, rare errors were tested only by their rate. There one poll counts for at most a factor of 100, and two quiet ones took that back.
And a quiet poll that was a little off the baseline passed for a repair at a drifted level, which skipped the five good samples that an unsteady fault owes.

**Fix.** A poll with more errors than even nine times the rate would bring is a bad sample, and is counted like a lost probe. An unsteady fault owes its five samples at any level.

**Test.** `TestBurstsAmongRareErrorsAlertAndAreHeld`, `TestALineIsNotHealthyBetweenItsBurstsOfErrors`.

**On the way.** The same supposed drift wiped the count's evidence, so a level is not taken to have drifted while a count may be between bursts.
And one burst made the fault's rate seem so high that a quiet second proved its repair, so it now counts for no more than the least burst.

**Cost.** Like partial loss, such an alert outlasts its repair by four of its gaps.
