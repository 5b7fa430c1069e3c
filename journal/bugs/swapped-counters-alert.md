# Counters that swap their numbers alert

**Found by** the developer of renumbering, who kept it as a known issue.

**How it showed.** Two interfaces with no names swapped their `ifIndex`, and their healthy line alerted.

**Cause.** Traffic that leaves a failing link for its backup gives the same samples, so the baselines did not follow. Each counter was then tested against the other's.

**Fix.** While two such counters each have the other's usual rate, neither gives a verdict, and `/explain` says why. A counter that has stopped altogether still alerts, since a dead link is far likelier than a swap with an idle port.

**Test.** `TestCountersThatSwapTheirNumbersLeaveTheirLineBlind`.

**Cost.** A failover that exchanges two rates exactly, and shows in no other metric, is blind where it alerted.
