# A copy of a collector's key outlives its renewal

**Found by** a reviewer, in what the journal admitted. It is open: `TestKnownIssueACopiedCollectorsKeyOutlivesItsRenewal`.

**How it shows.** A folder that was copied before its owner renewed can still renew, for ever.

**Cause.** A renewal keeps the key, and the cluster remembers no renewal.

**Options.** The copy is, byte for byte, an honest collector whose disk was restored from a backup.

| option | why not |
| --- | --- |
| Each renewal changes the key, or a secret beside it | That honest collector stays out until it gets a new token. A thief who renews first keeps the seat, and the owner is the one refused. |
| Refuse the copy only while the later holder keeps renewing | A restored disk whose certificate has run out waits up to 15 days. The thief who renews first still wins. |
| Refuse it only while the later holder has a link | A thief who keeps asking gets in at the next outage, and then shuts out the owner. |

`TestACollectorWhoseFolderWasRestoredStillRenews` holds the other side of that choice.

## The attempt

We built this, and did not keep it. A command in the log noted the newest certificate that each collector had shown in a request. A renewal that showed an older one was refused.
The collector showed its new certificate only after saving it, so that neither a crash nor a lost answer could leave it behind the log. In a second version the refusal ended after a lease, of 90 s for the trial.

| in a simulated cluster | refused for good | with the lease |
| --- | --- | --- |
| The copy renews a minute after its owner | Refused | Refused |
| 11 renewals, of which 3 lose their answers and 4 stop just after saving | All served | All served |
| The owner's folder is restored from before a renewal | **Locked out**, which fails the test above | Served after the lease |
| The copy waits out the lease | Refused | **Served, and the owner is then refused** |
| The copy renews first, and goes on doing so | **The owner is refused 20 times of 20** | **The same** |

So it is safe against crashes, and worse than the bug. An honest collector renews once in 15 days and a thief at will, so the thief is nearly always first. It then has the seat to itself, where today it shares it.
And a collector that comes back with an old disk must cost only time.

Each renewal also took two commits, which a merger cannot make. And a certificate is no secret, so a real fix would have to change the key too. That would alter no row of the table.

A fix needs something that a copy of the folder lacks, such as a key in hardware. An operator's new join token is such a thing, and already ends the copy.
