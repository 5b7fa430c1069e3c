# A second outage blames a line for its old address

**Found by** a tester of the fixes after 0.5.0.

**How it showed.** A line got a new address in an outage. The cluster was back for 2 s, and failed again. The healthy line alerted. In the same way, a stranger answered for a dead one.

**Cause.** The hold on reports ran out during the second outage, which then counted as a new one. The silence was older than that, so it was the line's own.

**Fix.** A hold does not end while the collector has no link, so the two outages count as one.

**Test.** `TestAnOutageGoesOnThroughASpellTooShortToPutAddresses`.

**Cost.** None that was measured.
