# Why a region can be captured with under a tenth of the fleet

The brief lets any tenth of the collectors lie. Where collectors reach only some regions, no placement and no rule can allow that.

Take a region whose lines are reached by a set of collectors that is at most a fifth of the fleet, and split that set in halves.
In one world a line is down, and the first half lie that it is well. In the other it is well, and the second half lie that it is down.
Each world has at most a tenth of liars, and every report is the same in both, since nobody else can measure the line.
So whatever the cluster says is wrong in one of them. To call the line blind is to let those liars hide its outage.

With 25 regions that each reach their two neighbours, a collector reaches 3 of 25. So the average region is reached by 12% of the fleet, and some region by no more.

Drawing most seats from the whole fleet therefore cannot help: those collectors do not reach the lines. The cure is wider reach, which placement already uses.
The proof does not show that today's committees are the best there can be. An attacker needs under 2% of the fleet, which may be less than half of those who reach a region. So `TestKnownIssueUnderATenthOfTheFleetCanCaptureARegion` stays a known issue.
