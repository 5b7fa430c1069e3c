# Testing the signed removals and the bound on capture

## Ended keys

Aggregators ran as separate processes. After each change, a collector, a collector of 0.5.0 and a following reader started with the first `ca.pem`. The cluster was then killed, and a stand-in showed the ended key at its addresses. With no change, all three talked to it.

All refused it after removals that left one, two or four voters, with a merger, with a paused voter, after a replacement, after finished renewals, and after an election. With two or three voters they also did after a restore, and after an upgrade from 0.5.0.

With one voter left, [three cases failed](bugs/lone-voter-cannot-prove-removal.md) that 0.5.0's collector passed. Two are fixed. The upgrade needs a step by hand.
The author's own leads are in [another entry](bugs/stolen-aggregator-misleads-in-other-ways.md).

## Fleets

`plan` chose the same size as 0.5.0, or refused alike, for 373 fleets of 3 to 12,900 collectors, with up to 60 regions. `init` took all of 48 fleets of up to 200.
`apply --dry-run` took the same 48 as changes, and warned of capture for just those that 0.5.0 does. A fleet whose chance is within a hair of 0.1% can still get the next size.

## Changed tests

| Test | Verdict |
|---|---|
| `TestThePlansFiguresHoldForRealDeals` | It was looser. It allows 6% again, and [the figure is closer](bugs/plan-understates-capture.md). |
| `TestCaptureMatchesExactValues` | As strict: a new formula, with the same tolerance. |
| `TestThePlanUnderstatesNoLargeChanceOfCapture` | Stricter. |
| `TestARestartedCollectorStillRefusesARemovedAggregator` | As strict, with a signed notice. |
| `TestAStolenAggregatorTurnsNoCollectorAgainstTheRest` | As strict for false removals. A false list of addresses has the same effect, and is a known issue now. |
