# A rise in delay was learnt after a committee lost its disks

**Found by** the fourth tester of upgrades, on real processes. 0.5.0 has it too.

**How it showed.** Three collectors came back with empty disks, and a line's delay had risen from 20 to 90 ms meanwhile. It read healthy within 10 windows. So did another that rose 15 windows after the loss.

**Cause.** Sets wait for a silent committee, so the collectors' first news was from before the loss, and called the line well. They took that as others' word for the level that they now saw. That widened their place by 70 ms, which excused the same rise on any line.

**Fix.** News vouches for a line only if it covers a window in which this collector had that line. The rule for missing series already asked for that.

**Test.** `TestADelayThatRisesWithTheLossOfADiskNeverReadsHealthy`, and `audit/outside/upgrade_metrics.py --wipe`.

**Cost.** A newcomer waits for news of its first window before it takes others' word.
