# Whom an aggregator hears

## The problems

- Revocation was checked when a peer connected. A removed aggregator kept its open connections, and could still commit commands.
- Only the log's messages bore a lineage, which tells one restore from another. An aggregator left running from before a restore still gave views, and they were believed.
- Session tickets were sealed under the token key. A ticket holds the certificate that it stands for, so that key's holder could pass as any collector.

## Peers

A field in each message would have to be remembered in every new kind. So the check is on the connection, at every read: not revoked, a member, and of the same lineage.
The dialler sends its lineage in its first eight bytes, which costs no round trip. The log's connections check only revocation, since recovery must reach across lineages.

A replica with no state has no lineage, and is heard by all. Otherwise it would show as unreachable while it copies.
A refused peer cannot answer a call for its health, so the aggregator that refuses it reports it as `superseded`.

## Tickets

| option | why not |
| --- | --- |
| Another shared key | A removed aggregator would still hold it. |
| A ticket signed by its issuer, and sealed under the token key | The key's holder could open a ticket seen on the network, and use the secret in it. |
| No tickets | Every handshake costs 373 µs instead of 157 ([handshakes](handshakes.md)). |
| A key derived from each aggregator's private key (chosen) | A collector's first link to each aggregator is a full handshake: three at a start, where there was one. |

Tickets still outlast a restart, which is when they matter most. A collector keeps one for each aggregator.
