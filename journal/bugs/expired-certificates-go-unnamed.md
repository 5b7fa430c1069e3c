# With expired certificates, the log advised only `vouch`

**Found by** reading the code.

**How it showed.** The aggregators waited for each other, and no client could connect to ask why.

**Cause.** A failed handshake among peers was not logged.

**Fix.** An aggregator logs that its own certificate has expired, and that a peer's is out of date, every 5 s.

**Test.** `TestTheLogNamesExpiredCertificates`.

**Cost.** None.
