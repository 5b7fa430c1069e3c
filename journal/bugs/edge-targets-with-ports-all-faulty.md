# Ports in the inventory made every line faulty

Found by the tester of the collector.

**How it showed.** With the shipped feed.yml, all lines had `probe_success 0`.

**Cause.** The exporter took `IP:PORT` for a host's name.

**Fix.** feed.yml drops the port. `/targets` keeps it, for modules that need one.

**Test.** `TestTheShippedFeedPingsBareAddressesAndSaysWhetherItCould`.

**Cost.** None.
