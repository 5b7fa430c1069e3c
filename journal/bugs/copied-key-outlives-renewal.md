# A copy of a collector's key outlives its renewal

**Found by** a reviewer, in what the journal admitted. It is open: `TestKnownIssueACopiedCollectorsKeyOutlivesItsRenewal`.

**How it shows.** A folder that was copied before its owner renewed can still renew, for ever.

**Cause.** A renewal keeps the key, and the cluster remembers no renewal.

**Options.** These were worked out, and none was built. The copy is, byte for byte, an honest collector whose disk was restored from a backup.

| option | why not |
| --- | --- |
| Each renewal changes the key, or a secret beside it | That honest collector stays out until it gets a new token. A thief who renews first keeps the seat, and the owner is the one refused. |
| Refuse the copy only while the later holder keeps renewing | A restored disk whose certificate has run out waits up to 15 days. The thief who renews first still wins. |
| Refuse it only while the later holder has a link | A thief who keeps asking gets in at the next outage, and then shuts out the owner. |

`TestACollectorWhoseFolderWasRestoredStillRenews` holds the other side of that choice.
