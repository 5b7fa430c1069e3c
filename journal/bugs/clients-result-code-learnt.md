# With Telegraf's net_response, a line that was off alerted for good once it worked

Found by the tester of the clients.

**How it showed.** The reason was `net_response_result_code 0, expected 0.8`. A line that died was only blind.

**Cause.** A result code was a gauge that is bad both ways, so a code of failure became its baseline.

**Fix.** No result code is tested on its low side. That of `net_response` is a probe, since nothing else says that it failed: it has never worked until it gives 0.

**Test.** `TestAResultCodeOfZeroIsNeverAFault`, `TestALineThatRefusesTelegrafsConnectionsAlerts`.

**Cost.** A connection that fails through the poller's own trouble counts against the line, as it does with the blackbox exporter.
