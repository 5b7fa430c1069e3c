# An interface with no known speed alerted after the upgrade

**Found by** the third tester of the feeds, on real processes. No release has it.

**How it showed.** `node_network_speed_bytes` was -125000 throughout, as on a virtual interface. The line was healthy under 0.5.0, and then alerted for good.

**Cause.** The new profile called that value no reading, and the old baseline had been learnt from it.

**Fix.** It is a level again. A known speed that falls to it still alerts.

**Test.** `TestASpeedThatIsUnknownIsAFaultOnlyIfItWasKnown`.

**Cost.** None.
