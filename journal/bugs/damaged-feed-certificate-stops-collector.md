# A damaged certificate of the feeds stops the collector

**Found by** the second tester of the feeds, on real processes. 0.5.0 has it too.

**How it showed.** With `data/feed.pem` zeroed, the collector did not start. The manual says that it goes on without any damaged file.

**Cause.** It only looked whether the file exists.

**Fix.** The certificate and key are set aside and made anew, and the log says to copy the new one to the pollers. Probes and Kafka go on meanwhile.

**Test.** `TestADamagedCertificateOfTheFeedsIsMadeAnew`.
