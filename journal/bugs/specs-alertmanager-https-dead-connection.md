# A dead HTTPS connection stopped all pages

**Found by** the tester of the connectors' specifications.

**How it showed.** A firewall forgot the connection to Alertmanager. The next page came after 941 s.

**Cause.** Over HTTP/2 a timeout ends only the stream, and every retry used the same connection.

**Fix.** The transport speaks HTTP/1.1, where a timeout closes the connection. Any failure closes the idle ones too.

**Tests.** `TestAConnectionThatHasDiedIsNotUsedAgain`.

**What failed.** A new connection for each request also worked, but added a round trip to every page, and `TestTheFirstPageSaysWhyOrGoesWithout` refused that.
