# K28 to K33: the admitted limits of the guards

**Found by** the project's own audit.

| entry | verdict |
| --- | --- |
| K28: a cut-off aggregator serves a revoked token | [`vouch` is fixed](bug-revoked-token-vouches.md). `status` stays open, and is a known issue: an aggregator cannot tell a partition from an outage, and in an outage `status` is how an operator finds the missing voters. It shows no line, alert or seat. Reads end after 10 minutes. |
| K29: a stolen folder signs tokens and shows committees | Outside the model, in which collectors are taken over and aggregators are not. The guarantees now say so. `rekey` and a rotation end both. |
| K30: `renew` leaves the old certificate valid | Needed, since a node uses the old one until its copy arrives. A stolen collector's key makes one of the assumed liars, and `revoke` ends both certificates. Refusing the older once the newer has been seen would lock out a machine that was put back from a snapshot. The manual says what to do. |
| K31: the feed is not encrypted | Outside the model. By default it listens only on loopback. Whoever intercepts it makes one collector a liar, and the manual now says so. |
| K32: liars share an address, a link or a core | Floods of JSON stay within [the shared budget](bug-stress-liars-stall-with-json-reports.md). The shared address is a known issue with a test: before a handshake, the address is all that tells callers apart. A full link cannot be cured by the program behind it. |
| K33: three weak guards | `vouch` refuses an attempt older than 5 s, and `forgetCertificates` is gone. `TestAnEndlessInventoryIsRefused` tries the limit of 256 MiB, and [what it unzips to](bug-zipped-inventory-has-no-limit.md) is bounded too. |
| Readers trust a removed aggregator's certificate | A known issue, and outside the model. An honest removed aggregator serves only true windows, and soon none. Readers could hear of a revocation only from an aggregator, which a thief on the path would be. Refusing indexes that `cluster.json` lacks was considered: it would protect only the Go client, and break lists that name a load balancer. |

`TestEveryRouteIsChargedToASenderWithoutAToken` floods every HTTP route, as a stranger and as a collector, and fails if a connection lasts. It takes the routes from the code and from `openapi.yaml`, so it covers new ones.
