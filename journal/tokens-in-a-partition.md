# Tokens on a replica that is cut off

## The problem

A decided window is served by any replica that has it, with no barrier. So a replica without a majority went on serving a
token that the others had revoked, for as long as the partition lasted. With `?stale=true` that included committees and backups.

A replica cannot tell a partition from an outage: in both it hears no majority. Any bound on the first also ends reads in the second,
unless something outside the protocol tells the two apart.

## Options

| option | a revoked token works for | history in an outage | why not |
| --- | --- | --- | --- |
| As it was | ever | always | No bound to state. |
| A barrier before every read | 0 | never | It gives up what replicas are for, and `backup --stale`. |
| A lease | the lease | for the lease | The last survivor could not be backed up. |
| A lease, renewed while peers refuse connections | ever, behind a firewall that rejects | mostly | A refusal does not prove that the peer is down. |
| A lease, and short-lived tokens that outlast it | their life | after handing out new tokens | A new format, and forty people to reach during an outage. |
| **A lease of 10 minutes, which the machine's administrator can extend by a day** | 10 minutes | 10 minutes, then after one `touch` | Chosen. |

Whoever can write to an aggregator's folder already has the token key, so the file gives nobody a new power. It lapses by its
modification time, because a file that only had to exist would be forgotten. Ten minutes is a judgement, not a measurement: longer than a reboot, and shorter than it takes to walk someone out.

`status` and `vouch` are how an outage is ended, so they stayed open until [a later fix](bugs/revoked-token-reads-status.md). What a cut-off replica can disclose was all committed before the revocation.

Backups, committees and collectors' names show who sits where, which is worth more to a thief than history is. They get no lease: they need a barrier, or the file.
The manual already had the last survivor's backup begin with that file.

## Changing the key

The key could have gone into the log, changed by a command. But then every backup would hold it, a restore would bring the stolen one back, and
the thief could send that command too. It stays a file, which a running aggregator reads again when it changes.
