# Incidents from weak alerts can be false or missing (K21)

**Found by** the project's own measurements.

**How it showed.** A simulated day had one false incident, and two false pages if a port's lines shared their noise. With slow polls a few weak faults opened none.

**Cause.** The tracker sees only alerts, up to 5% of which may be false. Noise that a port shares for four windows gives the same alerts as a weak fault of that port.

**Fix.** None. A stricter rule misses or delays weak faults, and a looser one opens more false incidents; `lab/incidents day` compares both. Clear faults are not affected.

**Tests.** `TestKnownIssueNoiseThatAPortSharesForFourWindowsPages`.
