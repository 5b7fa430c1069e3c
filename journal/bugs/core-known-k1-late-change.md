# A late change with no position undid a newer one (K1)

Found by the project's audit.

**How it showed.** A request without `Quorvet-Position` that the network held up was taken for a new one.

**Cause.** It was dated by its arrival.

**Fix.** It is dated by the last moment at which its sender was seen waiting on that connection. [Late attempts](../late-attempts.md) has the design.

**Test.** `TestAChangeHeldInTheNetworkUndoesNothingThoughItNamesNoPosition`.

**Cost.** A plain caller on an old connection gets a 503 if a change of the same kind came since, and must send again. A proxy that ends TLS and then holds the request hides the delay, so it needs the header.
