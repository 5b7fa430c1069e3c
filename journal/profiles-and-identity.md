# Profiles, and the exact identity of a series

## The problem

Given what real exporters send, the collector of 0.4.0 was wrong in 12 of 24 ordinary situations. `ifOperStatus="down"` read healthy, a dead line's
loss was read on the wrong scale, and a slower SNMP walk paged for every line. Seven known issues came from guessing which series owned a baseline,
by order, values and labels. Each earlier fix had added a rule: 1,237 lines in five files.

## Profiles

A profile is YAML in the config's own format. The config overrides it key by key. Names, units and codes are from the MIBs as LibreNMS carries them,
OpenConfig's models, and the sources or manuals of the exporters. The GPON units and codes, the DOCSIS 3.1 entries and a few ADSL2 names were checked only against other people's pollers.
Nokia's unit, G.984.3's states, node_exporter's names and most of the exporters' own are from memory. None was run against equipment.

| question | tried or weighed | chosen, and why |
| --- | --- | --- |
| How does a name match? | Exact names. | Every poller adds a prefix, and Zabbix an index, so exact names would match almost nothing. A name matches as a run of whole words, with a short list of endings. |
| Ignore the rest of a MIB by `adsl*`? | That would drop Telegraf's `adsl_snr_margin`. `prometheus_*` did drop what Telegraf relays, and a test caught it. | A pattern's last part must begin one word. A declared name with an unknown ending is guessed, and never ignored. |
| Scale values to dB? | It would change the units of saved baselines and of reasons. | Values stay as sent. `scale` converts the tolerance. |
| Is a declared kind final? | Yes at first. A counter that restarted at every poll then learnt nonsense, and alerted once it was repaired. Pollers also send deltas under a MIB's names. | It is final only from the config, or with `restarts` or a `limit`. |
| State tolerances? | Not at first. One line's harmless jump then held another's fall of 4 dB at p = 4e-6 for ten windows. | 2.5 dB for copper and cable, and 2 for light. Errors have none, since one turns off the test of their rate. |
| `ping_loss_percent` and `ping_loss_ratio` | Each runs to 1 from one exporter, and to 100 from another. | A ratio, until any line gives more than 1. |
| A state sent on change | Repeating it as each other sample arrived. That doubles the samples of a state that is also polled, and halves its interval. | It is repeated when a window is tested, and only if declared: a polled `ifOperStatus` that stops must leave its line blind. |
| The poll in which a quarter-hour count restarts | Its total as its rise. That understates one rate in three at five minutes, and 60 times the errors still had p = 0.008 after 15 polls. | Skipped, unless polls are too slow to spare it. |

The guesses were corrected once before they were frozen: a name that ends in `percent` is one, and a status is a code whose every change counts.

## Identity

| design | a line's address changes during its fault | two targets under an unknown label | keys agree between collectors |
| --- | --- | --- | --- |
| All labels but the poller's | Blind for good after an ordinary repair | Both tested | No, if pollers add labels of their own |
| Only the declared labels | Repaired | Blind | Yes |
| Each replica a series of its own | | | A new pod would learn the fault, and a failing standby would alert |
| **Declared labels, and those that part streams which run side by side** | Repaired | Both tested | Yes |

Only the last was built. A selector is a function of the labels of a line's series, so order does not decide it. Values decide one thing:
a standby whose levels were far from the first poller's may not take over, since the line would alert for good.

A series that stops while it is healthy leaves its line blind. That costs an `accept` when a tunnel is removed. But `ppp0` vanishes from a poll
exactly when it fails, and the two give the same samples.

Series are now in slots, and not one for each line and metric. Zabbix's names have an index, so 3,500 lines may have as many metrics, which would have taken 25 GB.
That removed ranks, and let the limits rise from 16 series and 32 metrics to 128 and 256. Identity takes 920 lines, the index and the upgrade's claims included. The estimate was 350.

A random test through the real feed (`TestRelabellingHidesNoFaultAndRaisesNone`) found three faults in the first version, and then passed 300 seeds:

- A standby's stale memory split a series when an old `ifIndex` came back.
- A replaced series went on teaching its metric that levels jump.
- A name that began during a fault kept that fault as its baseline, through the `accept`.

## Results

With seed 7311, against 0.4.0, before spans and shared probes were added:

| | 0.4.0 | now |
| --- | --- | --- |
| Failing cases of `audit/trial`, of 2,510 | 752 | 737 |
| Stories newly invalid, or slower | | None. Three cable stories gained 0.4 to 0.8 points. |
| The 387 drills | | The same output |
| 3,500 lines of 5 metrics at 1 Hz in simulated time, % of a core, three runs | 0.47 to 0.52 | 0.48 to 0.63 |
| Its heap, with the test's own | 32 to 33 MiB | 36 MiB |

Two cases of `cable-mer` got worse, although the story gained. In one, a fall of 19 dB on a clipped series stayed at p = 4e-7 for eleven windows. The cause was not found.

## Tests that changed

| test | now |
| --- | --- |
| `TestALinesOnlyInterfaceMayBeRenamedDuringAFault` | `TestAnInterfaceThatIsRenamedDuringAFaultIsBlindUntilItIsAccepted` |
| `TestADirectionThatIsSpeltAnewInARestartKeepsItsFault` | `TestADirectionThatIsSpeltAnewDuringAFaultIsBlind` |
| `TestSiblingsKeepTheirBaselinesWhenTheirLabelsChange` | `TestInterfacesWithOnlyNumbersAreBlindUntilEachNewNumberWorks` |
| `TestALineKeepsItsVerdictsIfItsFirstSeriesStopsAndAnUnlikeOneGoesOn` | `TestALineIsBlindWhileOneOfItsDirectionsIsMissingAndTheOtherStillAlerts`. Three tests of removed interfaces expect blind too. |
| `TestAReplicaUnderAnUnknownLabelMayStop...`, two tests | `TestOnlyADeclaredReplicaMayStopDuringAFault`. `TestAReplicaMayStopAfterAMove` uses a declared label. |
| `TestASuccessorThatOverlapsBrieflyGetsNoNameOfItsOwn` | `TestAJobMayBeRenamedWithAnOverlapWhileItsLineIsWell` |
| `TestADeadLinesJobMayBeRenamedWithALongOverlap` | `TestADeadLinesJobMayBeRenamed`, with no overlap. With one, the line is blind. |
| `TestALineThatFlapsUnderChangingTagsAlertsWhenItDies` | Under an undeclared tag it is blind. `TestLoneFailuresUnderAnotherTagDoNotHideADeadLine` uses a probe. |
| `TestAChangeOfSeriesCostsNoVerdict` | A label that changes with a fault may cost one poll of blindness. |
| `TestALineIsBlindWhileAMetricComesOnlyFromAStandbyThatCannotBeTrusted` | Lost its case of a stuck counter. A declared standby's counter is believed. |
| `TestASenderIsToldWhatWasWritten` | Histograms and exemplars count as not written. |

## What an independent test found

An independent test fed it made-up rows in real exporters' forms. These changed the profiles:

| found | now |
| --- | --- |
| `hostname` was a poller's label, but in Telegraf's SNMP input it is the device. A second device's link that was down read healthy. | It is undeclared. SmokePing's `host` is its target. |
| Outgoing discards come whenever a household streams, and healthy lines alerted in 32% of windows. | Ignored. |
| 0 dBmV is a cable modem's aim, and was read as a dead line. | The key `signed`. |
| A fleet at a margin of 62 tenths was read as 62 dB. | A signal is in whole decibels only under 50, or with fractions. |
| gNMI's states are named after the subscription, so they did not hold. | Its labels `path` and `subscription_name` show it. |
| A retrain every five minutes reads healthy at polls of 10 s. | Open. A span of a minute found one line of two. `allowed: 0.3%` gave 19 false windows in 16,100 at polls of five minutes. |
