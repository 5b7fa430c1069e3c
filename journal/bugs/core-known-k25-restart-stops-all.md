# With one voter down, restarting two more stops all decisions (K25, K59)

**Found by** the project's own audit, and shown again by the tester of the core.

**How it showed.** Voter D is down. S and T restart, while A and B stay up. S and T waited for D, or for `vouch`. Each restart also cost an election (K78).

**Cause.** Any two disks may be old, and D, S and T are a majority. A start had no way to show that its disk was whole.

**Fix.** [A witnessed start](../witnessed-starts.md) is not suspect.

**Tests.** `TestTwoRestartsBesideADeadVoterGoOnOnlyWithTheirOwnDisks` and `TestOnlyALeadersRestartCostsAnElection` fail without it. `TestSimulationKeepsThePromisesThroughWitnessedStarts` is seeded.
Reboots still wait, and `TestLimitTwoRebootsWithOneVoterDownWaitForIt` has the two histories that force that.

**Cost.** A candidate asks for votes only once its log is synced. Each sync of the log writes 32 bytes to memory.
