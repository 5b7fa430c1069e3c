# Interfaces with one name, or none, blinded a whole device

Two testers found it in recorded walks of real devices. It covers `report-dslam-names-no-interface` and `report-zte-ports-numbered-twice` too, and part of `specs-zte-ports-have-two-numbers`.

**How it showed.** The SNMP exporter answered 500, and every line of the device was blind.

**Cause.** The modules dropped `ifIndex`, so two interfaces could give one series, which fails the whole walk.

**Fix.** The exporter keeps it, and Prometheus drops it. An interface with no name goes by that number. Named lines have the same series as before.

**Test.** `TestEachAccessModuleNamesItsLinesAndFeedsItsProfile`, whose DSLAM now has such interfaces.

**Cost.** `snmp-access.yml` and `relay-feed.yml` must be replaced together. A ZTE port with two numbers has no name, so its lines must be listed by number. Lines that share their one name, as on Nokia's ISAM, still cannot be told apart.

**What the fix broke.** An unnamed interface went by its bare `ifIndex`, which on a DSLAM that numbers its lines is another's name. Its fault then alerted that line (`vs-unnamed-interface-alerts-for-a-line`). The number now follows `if`. Only that case, with a real exporter and Prometheus, shows it.
