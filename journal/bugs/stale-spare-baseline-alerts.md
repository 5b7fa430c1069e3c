# A spare baseline was never renewed, and alerted for good

Found by the project's own crash test, in 1 run of 140.

**How it showed.** A line was dead for 450 windows, and most of its committee was wiped. After its repair its level alerted, having drifted by 0.1 dB.

**Cause.** Every 384 windows, 16 of a committee's faults were renewed, drawn at random.

**Fix.** They are renewed in order, by each aggregator every 96 windows. An answer is committed only if it differs from what the log holds. An heir also adopts a level within one tolerance of its baseline.

**Test.** `TestEveryStandingFaultIsRenewedInTurn`. `TestCrashesHideNoFaultAndBlindNoLineForGood` now runs the seed that failed, or `$QUORVET_SEED`.

**Cost.** Four times as many questions about standing faults. That was not timed.
