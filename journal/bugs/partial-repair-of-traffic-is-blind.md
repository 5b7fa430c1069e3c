# Traffic that came back only in part was blind for a day

Found by the [test of the fixes for baselines](../baseline-fixes-tested.md). The fix for daily cycles caused it.

**How it showed.** A steady trunk stopped for ten minutes, and came back at 58%. It alerted for half an hour, and was then blind for a day. 0.5.0 went on alerting.

**Cause.** The time after the return counted towards a long fall. And it waited even where the daily range was known.

**Fix.** That is decided once, at the return. A baseline that has stood for a day does not wait, so demand that is lower than in all the last days alerts, as in 0.5.0.

**Tests.** `TestAPartialRepairOfAShortFallGoesOnAlerting`, `TestAPartialRepairGoesOnAlertingIfAWholeDayHasShownNoSuchDemand`.
