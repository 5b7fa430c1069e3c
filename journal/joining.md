# Joining

## The problem

`init` made all 12,000 private keys on one machine. They were copied by hand, lasted three years, and were renewed by copying again.
A collector should make its own key. But the root key must stay offline, and whatever is online may be stolen. A thief who can make 11 collectors of one committee decides its lines.

## Who vouches for a key

| option | why not, or what it gave |
| --- | --- |
| An intermediate authority on the aggregators | A thief makes any collector. Also, every existing root forbids intermediates. |
| That, and the log pins the key that comes with a bearer token | A leader that sees a token can send it on with its own key. A stolen leader can also write any pin, and a stolen voter can tell its mergers any. |
| The operator signs each collector's request | It is safe, but takes a second trip for each machine. |
| The root signs a key that is in the token, and that key signs the collector's (chosen) | Only the two signatures travel. They are in the certificate, so each aggregator checks them for itself at a full handshake. |

So the pin never says who a collector is. It only says which of its keys is the latest. A false pin shuts a collector out, which a stolen aggregator could already do by revoking it.
A full handshake checks four signatures of the chain, where it checked one. A resumed one checks none.

A thief who has both an aggregator's key and an unused token can use that token after its expiry, since aggregators judge the time. Joining with a later token ends it.

## One use

| option | why not, or what it gave |
| --- | --- |
| List the used tokens | The list grows, and an older token that was never used could take the seat back. |
| Register each token in the log | Making a token would need the cluster, and a restore would forget it. |
| The pin has its token's serial, and only a greater one replaces it (chosen) | One entry a collector. The log, the folders and the peers merge by taking the later, as for [finished renewals](ending-certificates.md). |

The collector writes its key to disk before it sends anything. The same token with the same key is then a repeat, and is answered even after the token's expiry. That one rule covers a crash and a lost answer.
A join is confirmed once most voters have the pin in `renewed.json`. That file is rewritten whole, so each replica pins one batch a second.

## Renewal

| option | why not, or what it gave |
| --- | --- |
| Each renewal changes the key | A thief with a copy of the key could lock the true collector out. Every renewal would go through the log. |
| The collector signs its own certificate | It is the least code, but the dates would follow the collector's clock, and say nothing of whether the cluster still accepts it. |
| A frame on the link of reports | An expired collector has no link, nor has a JSON reporter, so a second way would be needed. |
| The exchange of joining, with the old certificate in place of the token (chosen) | Any aggregator answers from its own memory, mergers too. The answer also refreshes `cluster.json`. |

An expired collector may come back with its key, so the 30 days do not limit a stolen key. A new token or a revocation ends that.
A certificate also shows that its token was used in time. So if a restore loses a pin, the collector is rejected, asks to renew, and is pinned again.

## A whole fleet at once

`go run ./lab/joining` has 12,000 simulated collectors, none lying, report on 2,000,000 lines to five aggregators of two cores each. They join 200 at a time, and then renew 200 at a time.
Each join replaces a key from `init`, so it also costs two full handshakes. Everything ran on one shared machine, on loopback, with a load of 23 to 38. Each row is one run.

| run | cores | calm windows | joining | its slowest window | most degraded lines | renewing | its slowest window |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A replaced key's link ends at its next read | 25, shared with other work | 0.25 s | 55 s | 1.12 s | 184,322 | 20 s | 0.46 s |
| The same | 7 of its own | 0.25 s | 62 s | 2.08 s | 102,081 | 18 s | 0.42 s |
| It ends as soon as the pin is saved (chosen) | 7 of its own | 0.28 s | 55 s | 0.57 s | 1 | 18 s | 0.42 s |

## Wrong guesses

- The log and the file were expected to be the cost of joining. The cost was that a link's next read is its report, so a window's joiners all dialled at its close.
- `--join-only` at first renewed only a certificate that was half spent. It then told a reporter whose key was replaced, or whose pin was lost, that all was well.

## What stays

`admin renew` stays for aggregators, and for collectors of 0.4.0, which cannot join. Aggregators' certificates are still long, since an online signer of those would be the thief's prize. So a reader with an old `ca.pem` still trusts a removed aggregator.
