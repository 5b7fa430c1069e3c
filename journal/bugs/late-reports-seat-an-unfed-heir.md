# Late reports gave a seat to a collector with no poller

**Found by** `TestASeatWaitsForItsNewCollector`, once, with over ten runnable threads a core.

**How it showed.** A replacement went through although the new collector had no samples. Its committee then had two verdicts of three.

**Cause.** By reading: a newcomer need not judge lines that have been blind for some windows, since they are taken to have no samples. Reports that keep coming late make every line so.

**Fix.** A blind line still counts if most of the committee stays, and says in its warm-up reports that it can judge that line.

**Test.** `TestAMomentsBlindnessEndsNoWarmUp`. Its seat now waits while the others have samples, and still goes through when nobody has.

**Not ruled out.** A collector that sends no warm-up report within four windows and 5 s is trusted, as a JSON reporter must be. The run's log does not say which of the two happened. That was [fixed later](slow-collector-is-trusted-to-be-warm.md).

**A second reading of the test.** It is as strict as before. Each old case still runs, and only one answer changed, to a wait. The case of an absent heir now runs where no member has samples, which is the harder one.

**Cost.** None was measured.
