# A delay that doubled as its committee died was learnt

It was a known issue.

**How it showed.** The other lines were at 30 ms, and one at 65 read healthy.

**Cause.** Any line may be 50 ms further than the rest.

**Fix.** If nobody is left to call the line well, that excuses at most a doubling.

**Tests.** `TestADelayThatDoublesJustBeforeAMoveIsNotLearnt`.

**Cost.** A line that really is so much further is blind until you accept it. A smaller rise is still learnt.
