# A collector that restarts in an outage blames a line for its old address

**Found by** a tester of the fixes after 0.5.0.

**How it showed.** Ten healthy lines got new addresses in an outage, near whose end their collectors restarted. They alerted, and opened an incident.

**Cause.** The baselines held the silence of the old address as a fault. The new run knew neither that address nor when the outage had begun.

**Fix.** It takes both from its saved assignment and reports, also if an aggregator answers at once.

**Test.** `TestALineThatMovesInAnOutageDoesNotAlertIfItsCollectorsRestart`.

**Cost.** None that was measured.
