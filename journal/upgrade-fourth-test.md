# The fourth test of upgrades

Real clusters were upgraded to a327eeb4, with windows of 1 s.

| runs | what | result |
| --- | --- | --- |
| 2 | [The outside load](../audit/outside/README.md) from 0.5.0, with liars, probes, cut-off committees, power cuts and restores | No rule broken |
| 9 | From 0.5.0 with a real Alertmanager, open faults, silences and revoked tokens. Some had acknowledgements, on-change states, kills during the first start, a rotation under way, half of the collectors left old, an old backup, or the way back. | No fault ended and no page was missed. Old windows read the same. |
| 3 | From 0.2.0, 0.3.0 and 0.4.0, back, and up again | The same, but see below. |
| 18 | `upgrade_metrics.py` from each release, with controls and lost disks | Four bugs |

## Found and fixed

- [A fall from 0 dBm read healthy](bugs/fall-from-zero-decibels-reads-healthy.md).
- [An upgrade took a receiver at 0 dBm for dark](bugs/upgrade-takes-lit-receiver-for-dark.md).
- [A fault that a tighter tolerance found never ended](bugs/alert-outlasts-repair-after-tightening.md).
- [A rise in delay was learnt after a committee lost its disks](bugs/old-news-vouches-after-lost-disks.md).

## What the earlier programs leave

- A fault that 0.5.0 had learnt as normal stays so: a light that went to 0, a fall from the highest `ifSpeed`, and some counters. The light's repair alerts.
- After the way back, the old copies have old on-change states, and a link that had failed since read healthy. The manual now says to send them again, which was not run.
- After the way back to 0.3.0, it learnt a light that had fallen since the upgrade. 0.2.0 took a token again that had been revoked since the backup.

## Leads

- A SmokePing line died 60 windows after its start, and its collectors restarted. It was still blind 70 windows after its repair. This was seen once.
- An outage of one port during the upgrade sometimes got a second, resolved incident, which sent nothing.
- A fall of `ifSpeed` from its highest value, within 20 polls of the upgrade, is learnt. 0.5.0 kept no baseline for that value.
- After an upgrade from 0.4.0, one fallen light alerted for a window and was then blind. Other lines of that metric had jumped to 0.
- Most dead probed lines were only blind in the load with many power cuts. The windows in which their collectors ran were not counted apart.
- Not tried: Kafka, sign-on, shared addresses, slow polls, and changes of voters across an upgrade.
