# The audit could wait 17 minutes for a dead cluster

**Found by** CI, in which `audit/chaos` once ran for over 11 minutes, and not its usual 4 to 6. That run left no record, so this cause is from the code.

**Cause.** A recorder's wait for the last late lists had grown from 2 minutes to 17, to cover the horizon of 10 s windows. That also held for short windows, and for a broken build that had stopped its cluster. The package has 20 minutes in CI.

**Fix.** It waits for its own cluster's horizon and 2 minutes more. It gives up sooner if 2 minutes bring no new window. What is unread then still breaks `decided`.
The audit's tests now name their folders at the start, and keep them unless they pass.

**Test.** `TestTheLastListsAreAwaitedOnlyWhileTheyCanStillEnd`.
