# Four foreign pings a second made a modem look dead

**Found by** the project's own tests, as a known issue.

**How it showed.** Healthy lines with a stated limit of one ping a second alerted, in committees of 3 and 5.

**Cause.** A stated limit gets no check, and so few members can lose seven probes each by chance.

**Fix.** Open. A majority was made to lose [enough between them](../probing-escorts.md) to rule out such a flood. That [missed outages](low-limit-misses-outages.md), and was undone.

**Test.** `TestKnownIssueAFloodOfPingsMakesALimitedModemLookDead`.
