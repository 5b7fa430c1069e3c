# What a handshake costs

## The problem

With every collector reconnecting in every other window, the aggregators used 26 core-seconds a window, against 3.4 without. In a profile of the two
seconds after a leader was killed, handshakes were 41% of their CPU.

## The options

`GOMAXPROCS=1 go run ./lab/handshake`, on a 32-core shared virtual machine under other load: the median of 1,000, computing only.

| key exchange, certificates | aggregator | collector |
| --- | --- | --- |
| X25519 with ML-KEM (Go's default), ECDSA | 520 µs | 574 µs |
| X25519, ECDSA (what we had) | 411 µs | 379 µs |
| P-256, ECDSA (chosen) | 373 µs | 354 µs |
| X25519, Ed25519 | 363 µs | 337 µs |
| X25519, RSA-2048 | 1,493 µs | 1,465 µs |
| X25519, ECDSA, the client's chain not checked | 357 µs | 394 µs |
| X25519 with ML-KEM, resumed | 324 µs | 379 µs |
| X25519, resumed | 182 µs | 167 µs |
| P-256, resumed (chosen) | 157 µs | 141 µs |

Our first table timed one design after another, and the machine's load moved the rows by more than their differences. The lab now takes them in turn.

We had suspected the post-quantum hybrid, but collectors never offered it. Ed25519 would save an eighth, and need every certificate issued again. A cache of checked
chains would save no more than that, and nothing after a restart. Resumption saves three fifths.

Those are not the whole cost: sockets, goroutines and garbage about double it. And the largest saving was not in TLS at all. A collector whose three links
were cut waited out a back-off on each, so it linked to its fourth and fifth choices and then moved back: five handshakes for three links. A sound link that is cut is now dialled again first.

## Tickets

Each aggregator has since been given a key of its own: see [whom an aggregator hears](trusting-peers.md). The rest holds.

A ticket must work at an aggregator that never saw the collector, and after a restart, so its key is derived from the token key, which every aggregator holds.
Whoever steals that key could already act as an operator, and can now also pass as a collector; changing the token key ends every ticket. Only
the collectors' frame protocol resumes. A peer must prove which aggregator it is, and a shared key cannot show that.

We read the design against Go 1.26's `crypto/tls` and [RFC 8446](https://www.rfc-editor.org/rfc/rfc8446), section 4.6.1 and appendix C.4.

| what we found | what we did |
| --- | --- |
| Go issues a new seven-day ticket on each resumption, so a chain never ends. The RFC recommends a limit. | A resumed connection gets a useless ticket. The key is proved at least every seven days. |
| Links last for months, and a ticket comes only with a handshake, so it would have expired when it was needed. | A collector with three links remakes one of them every two to four days. |
| Go's client drops its ticket after any failed handshake, and a starting aggregator's refusal is one. | The collector keeps it. |
| Go's client files tickets under the server's address. | One ticket serves all aggregators. No server name is sent, so the RFC's rule on names is met. |
| A resuming client sees the certificate of the aggregator that issued the ticket, not of the one that it reached. | An aggregator whose own certificate has expired resumes nothing. |
| Go's server checks the dates and the root of the certificate in a ticket again, and only resumes with a fresh key exchange. | Nothing. Revocation is checked by name on every frame, as before. Tests cover expiry and revocation. |
| A ticket would go on showing a certificate that has been renewed. | The collector does not offer it. |
| Given no keys, each connection's outer configuration makes one that it never uses. | Tickets are off there. |
| The RFC says that a client should not reuse a ticket, since an observer can link its connections. | We depart from this. A collector's address links them anyway, and tickets for one use would be spent on an outage's refusals. There is no early data to replay. |

Tickets are not written to disk, so a collector's first handshake after it starts is a full one.
