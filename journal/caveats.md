# The manual's caveats

A caveat that describes a wrong result or a loss, with default settings and within [the fault model](../docs/guarantees.md#the-promises), is a bug.
This is every caveat that we found in the README, the manual, and the release's list of things left alone.
Those of the collector's test, of collectors' restarts and lost baselines, of the audit, and of the waiting rule are judged in their own entries.

## Fixed

In order of harm. Each has a test that failed first, except the last, which is a deletion.

| caveat | what happened | commit |
| --- | --- | --- |
| A late change with no position can undo a newer one | A `Retain` held for 6 s cut 500 windows to 10. It is now [dated by its connection](late-attempts.md#senders-that-name-no-position). | 9e99b09 |
| `vouch` ignores hang-ups | One that was held in the network vouched for a disk that had been emptied since. | 9e99b09 |
| A restore brings back a removed aggregator | It voted and got a full copy. If it was dead, the cluster waited for it. | 433e435 |
| Revocations survive a restore | Not at first: those from other folders came after the cluster had resumed. An aggregator with an empty disk also took a revoked token for `status` and `vouch`. | 433e435 |
| A cut-off aggregator honours a revoked token | It gave out backups and seats for 10 minutes. Those now need a majority. | fca8240 |
| After all machines were suspended, restart the aggregators | Until then, windows were dated in the past and called `published`. The kernel's count of the sleep is now added. Tested with a stand-in for that count, not on a machine that slept. | d277c6d |
| An aggregator's death loses recent evidence | If one report had strayed to another aggregator, the evidence said that all the other collectors had sent none. It now answers 410, unless the line was blind, when nothing tells lost reports from unsent ones. | 71e0e02 |
| Of two unlike series under one name, only the first is tested | A fault in the second read as healthy. [Each is now tested](feed-series.md#when-it-stays-unlike). | |
| Certificates are freed behind the back of `crypto/tls` | See [below](#certificates). | 7cb61fe |

By a reading of the code, these from the release's list had been fixed before: peers' lineage, a revision used twice, today's quarantine marks in old evidence, posing with `token.key`,
a founder that never started, a switch to an ambiguous series after a restart, lines held blind after a restart or left out of `degraded_lines`, and faults lost in a forced move.

## Not fixed, though a system could

| caveat | why it stays |
| --- | --- |
| A collector and the aggregator that has its report both fail | The lines are named undecided and the list incomplete, so no answer is wrong. But a clear fault can wait a window. More copies would [cost](the-path.md) every window time. |
| Recent evidence dies with its owner | It is never confirmed as saved, and decides nothing. A fault that lasts has new evidence in 10 s, and an incident commits its own. If the owner dies between an alert and that commit, the incident has none. |

## No system could

| caveat | why |
| --- | --- |
| A cut-off aggregator serves history to a revoked token for 10 minutes | It cannot tell a partition from an outage, so it must do this or serve nobody in an outage. It discloses only what was committed before the revocation. |
| A late change through a proxy that ends TLS, with no position | The proxy's request is new in every way that a server can see, so it could only refuse all senders that name no position. The allowance of one second is our choice. |
| A hypervisor stops every voter's clocks | That looks just like a shared time source that jumps ahead, which cannot be undone if followed. |
| An honest collector can look like a liar, as can a slow poller that does not say so | Their reports are the same bytes. Being named changes no alert. |
| A line whose samples just stop opens no incident; a large incident can end with a few lines blind | A modem that was switched off sends the same nothing. Each window still names them blind. |
| A line that has never answered is blind, not faulty | So is one whose modem ignores pings. |
| Weak faults can be missed, or open late with slow polls | Noise gives the same samples at some rate, and false alerts are bounded. |
| Liars may capture a committee by chance | No placement that is blind to who lies makes that chance 0. `plan` states it. |

## Only time or availability

| caveat | cost |
| --- | --- |
| Elections, restarts, a full disk, waiting for voters after a power cut | 503, or a later window |
| Most voters down; several leaders failing before a deadline | Labelled `deferred` |
| An outage of over 90 windows; half of a committee silent; evacuation; restarting many collectors | Named blind |
| Suspects' scores die with an aggregator | They are worked out again: 5 windows for a flood, 20 for silence, and a hider's next faults. |
| A clock so wrong that certificates look invalid | That node counts as down. |
| Samples that are late, early, malformed or past a limit | They are counted and logged. A line left with none is blind. |
| Limits on clients; a liar behind a shared address | 429, or a slower connection |
| Each start after a long outage waits 20 s | Deferred windows |
| Changes wait for warm-up; a rotation takes ten hours | Alerts go on. |
| A start with 100 million lines; the missed targets in Performance | Latency, or deferred windows |
| Epochs grow without retention | Disk |
| A repeated "firing" before "resolved"; no page from Quorvet when no aggregator runs | One more notice. The shipped rules page for the second. |

## Outside the fault model

| caveat | which assumption fails | what happens |
| --- | --- | --- |
| All clocks go back by over 10 minutes, or wrongly ahead for that long | At most one wrong clock | Decisions go on, ahead of the clocks, and `status` warns. To follow them back would decide windows twice. |
| Every voter has a corrupt block | Fewer than half lose data | Each refuses only the reads that meet its block, and clients ask another. |
| A restore loses the windows and changes since the backup, and revocations if no folder survives | The same | Those windows answer 410, and `restore` says what to repeat. |
| Vouching for a copied disk; `create.token` on every emptied voter | The same | Decided windows can be lost. |
| A captured committee; 20% of liars; collectors that share a poller | Fewer than half of a committee are wrong | Its lines cannot be trusted. |
| A stolen aggregator's folder, token key or `private/`; an old certificate after `renew` | Aggregators do not lie | The manual says what to replace. |
| A feed beyond the machine is not encrypted; `--force`; `--accept-risks` | Not the default | |

"Not yet tried" in Installing, and the untested refusal at 256 MiB, describe missing trials and no known fault.

## Certificates

A link's parsed certificates take 3.3 KB of live heap, measured over 2,000 handshakes with and without them. At 7,200 links that is 23 MiB an aggregator.
In a full-size demo on a busy machine the peaks were 325 and 258 MiB before, and 331 and 335 after: too noisy to show it.
`crypto/tls` keeps them with no call to drop them. The only other way is a record layer of our own.
