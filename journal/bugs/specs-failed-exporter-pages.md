# An exporter that could not ping made every line faulty

Found by the tester of the connectors' specifications.

**How it showed.** Blackbox exporters without CAP_NET_RAW opened a critical incident on healthy lines.

**Cause.** The exporter answers `probe_success 0` for a ping that it never sent.

**Fix.** Its setup phase is 0 only then. feed.yml now sends that as `probe_icmp_setup_seconds`, whose 0 voids the probe (`detect/read_timeouts.go`).

**Test.** `TestAnExporterThatCannotPingMakesItsLinesBlind`, `TestTheShippedFeedPingsBareAddressesAndSaysWhetherItCould`.

**On the way.** A short duration is no sign: a ping with no route fails as quickly, and is the line's fault.

**Cost.** One more series for each line. A Prometheus with the old feed.yml must take the new one.
