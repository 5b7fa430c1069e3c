# Four foreign pings a second made a modem look dead

**Found by** the project's own tests, as a known issue.

**How it showed.** Healthy lines with a stated limit of one ping a second alerted, in committees of 3 and 5.

**Cause.** A stated limit gets no check, and so few members can lose seven probes each by chance.

**Fix.** A majority must lose [enough between them](../probing-escorts.md) to rule out such a flood.

**Test.** `TestASmallFloodRaisesNoAlertUnderAStatedLimit`.

**Cost.** In a small committee such a line, if dead, alerts 50 s later, and a shorter outage is only blind. Ten pings a second still do it.
