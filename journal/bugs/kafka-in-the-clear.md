# Kafka was read in the clear by default

**Found by** a reviewer, in what the project's own documents admitted. The tester of feeds added the authority.

**How it showed.** Without `--kafka-tls`, anybody on the path could read or forge samples, and attack a SCRAM exchange. A new `--kafka-ca` needed a restart.

**Cause.** TLS was an option, and its settings were read once.

**Fix.** Each connection beyond loopback uses TLS unless `--kafka-no-tls` is given, and reads its files afresh.

**Test.** `TestOnlyLoopbackIsUnencryptedByDefault`, `TestANewAuthorityNeedsNoRestart`. They test the new dialler, so they could not be run before it.

**Cost.** Collectors of brokers with no TLS need the new flag.
