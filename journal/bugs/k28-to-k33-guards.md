# K28 to K33: the admitted limits of the guards

**Found by** the project's own audit.

| entry | verdict |
| --- | --- |
| K28: a cut-off aggregator serves a revoked token | Fixed for [`vouch`](revoked-token-vouches.md) and [`status`](revoked-token-reads-status.md). Reads end [after 10 minutes](../tokens-in-a-partition.md). |
| K29: a stolen folder signs tokens and shows committees | The first is [fixed](aggregator-signs-tokens.md). The second cannot be: an aggregator needs the seats, and no later event can make its disk forget them. A rotation ends it. `TestKnownIssueARemovedAggregatorsFolderShowsWhoSitsWhere`. |
| K30: `renew` leaves the old certificate valid | No rule can end it by itself. A machine whose copy has not arrived, or that was put back from a snapshot, holds the same bytes as a thief. So refusing the older once the newer has been seen locks those out, and an aggregator on an old disk must be able to return. It would also order certificates by the operator's clock: one renewal on a clock that is ahead would outrank all later ones. Only an operator knows of a theft, and `revoke` is how to say so: it ends both certificates. Until then a stolen collector's key makes one of the assumed liars. Nothing was built. `TestKnownIssueARenewedCertificateStaysValid`. |
| K31: the feed is not encrypted | Outside the model. By default it listens only on loopback. It refuses another address without a token. The first argument, that an interceptor makes only one liar, was wrong: one poller may feed a whole committee. The model has no attacker on the poller's network, and TLS for feeds would be a new feature. `TestKnownIssueAFeedFromAnotherMachineIsNotEncrypted`. |
| K32: liars share an address, a link or a core | Floods of JSON stay within [the shared budget](stress-liars-stall-with-json-reports.md). The shared address is [fixed for collectors that reconnect](liar-uses-up-its-address.md). A full link cannot be cured by the program behind it. |
| K33: three weak guards | `vouch` refuses an attempt older than 5 s, and `forgetCertificates` is gone. `TestAnEndlessInventoryIsRefused` tries the limit of 256 MiB, and [what it unzips to](zipped-inventory-has-no-limit.md) is bounded too. |
| Readers trust a removed aggregator's certificate | [Fixed](removed-certificate-stays-trusted.md) for those that have the new `ca.pem`, and for running collectors. |

`TestEveryRouteIsChargedToASenderWithoutAToken` floods every HTTP route, as a stranger and as a collector, and fails if a connection lasts. It takes the routes from the code and from `openapi.yaml`, so it covers new ones.
