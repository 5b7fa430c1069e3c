# `accept` did not end the alert of a port that lost pings

A tester found it. The command said "Accepted", and 100 windows later the port was still degraded, or dead.

**Cause.** Only the test of gauges heard of acceptances. The prober did not.

**Fix.** The prober's targets carry each line's latest acceptance. A new one of most of a pool's lines accepts the pool:

- A dead pool counts as never having answered, so it says nothing until it does.
- A lossy pool's measured loss takes the place of the loss that the law allows, so only a clearly worse one alerts. It gets no extra pings on a hunch, and does not speak for the collector's path.
- That lapses at odds of e²⁰ that the port is well, so it hides no later fault. It is saved by line, and so outlasts a restart and a new name.

Dropping only the evidence would not do: the loss goes on, and is found again within a minute.

**Tests.** `TestAnAcceptedPortAlertsOnlyForNewTrouble` and `TestTheProberIsToldOfAcceptancesThroughARestart`.

**Left.** A new member does not know the accepted loss, so a port gets a new ticket once most of its committee are new. The page of an accepted dead port, and collectors that were down, were [mended later](accepted-dead-port-keeps-its-page.md).
