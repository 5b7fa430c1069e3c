# Ending a certificate before it expires

## The problem

The cluster knew a node by its name alone. So a renewal left the old key valid for up to three years, and only revoking the whole collector ended it.
A removed aggregator's key was trusted by every reader that lacked the new `ca.pem`, and by every collector from its start until its first link.

## Which certificates end

| option | why not, or what it gave |
| --- | --- |
| List the old keys | An earlier renewal has overwritten them, so nobody knows them all. |
| Pin each node's present key | The next `renew` works offline, so its key would be refused. Certificates that renew over the link will need a pin, which can be added to the same entry. |
| A generation number in each certificate | Existing certificates have none, and a lost folder forgets the count. |
| Keep the issue time of each node's oldest valid certificate (chosen) | Every release's certificates have one. A renewal is dated after the folder's last certificate, whatever the clock says. |

The entry only grows, so the log, `renewed.json` and the peers merge by taking the later. The file travels with `revoked.json`, and so survives a restore.
The request carries the new certificates, and not times, so no mistake can leave a node without a valid one.

A collector does not dial again when its files change, so the cluster cannot see whether it has them. `--finish` therefore checks only the aggregators.
It ends 64 nodes at a time, since each needs a full handshake afterwards. The aggregators come last, a window apart.
With 3,000 collectors, 200,000 lines and windows of 5 s, on a machine with a load of over 100, that took 35 s. No window took over 0.52 s.
Three windows had up to 30,573 degraded lines, and two had one blind line. It was run once, and not at full size.

## Who hears of it

| option | why not, or what it gave |
| --- | --- |
| A list signed by the root key | Nobody could forge it, but a removal over the API has no root key. |
| Extra certificates in the handshake | A reader with an open connection would never see them. |
| Readers wait for a majority before they send a token | No reader could use a last survivor, or a single address. |
| A header on every answer, and a field of the assignment (chosen) | Any honest aggregator teaches a running reader or collector. |

That word is unsigned, so a thief can tell its callers to distrust the true aggregators. A reader therefore forgets it at its exit.
A collector keeps it, but a changed `ca.pem` voids it, and copying that file is already the answer to a theft.

One case is left, as a known issue: a caller that has an old `ca.pem`, and that no honest aggregator has answered. Only short-lived certificates can end that, and they need a signer that is online.

## Wrong guesses

- Closing a collector's link was not enough. It resumed with a ticket that held the old certificate, and would have been refused for up to a week. Such a ticket now leads to a full handshake.
- At first the aggregators came first, and all at once. That ended every link together: in the same trial, a window took 3.2 s and had 1,274 blind lines.
- Finishing an aggregator's renewal cuts the connection that carries its answer. The command sends it again.

## Feeds

A collector's feeds use a certificate that it signs itself. One from the cluster's authority would let a lying collector pose as an aggregator to readers.
A key derived from the feed's token would survive a lost disk, but would let anyone guess a weak token offline.
