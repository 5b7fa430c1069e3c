# Two cable modems that left during a walk failed it

This is H6. **Found by** a tester, by reading.

**How it showed.** With a real exporter, no line of the CMTS got a sample in that scrape.

**Cause.** The modules dropped each modem's number, so two modems with no address gave one series.

**Fix.** As [for interfaces](specs-shared-ifname-blinds-device.md), the exporter keeps the number and Prometheus drops it. It drops the rows that have no address too.

**Test.** `TestEachAccessModuleNamesItsLinesAndFeedsItsProfile`, whose CMTS now has two such modems.

**Cost.** `snmp-access.yml` and `relay-feed.yml` must be replaced together.
