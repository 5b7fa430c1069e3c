# A change of config, with or without a restart

A running collector knew which config its series had been learnt under. A restarted one did not. [The first design](fleet.md#changing-it-under-a-running-test) left these wrong answers:

| change | what happened | now |
| --- | --- | --- |
| A fault is ignored, tolerated or read as another kind across a restart | It was learnt as normal. | It alerts when that is undone. |
| `states` is removed or renumbered across a restart | The baselines kept the old codes. | They get the new ones. |
| A poller's label is named | Repaired lines stayed blind. | The series goes to the stream whose labels give its old hash. |
| A line is accepted while its fault is ignored, or read as another kind | The fault came back with the metric. | An acceptance clears the shelf. |

| option | verdict |
| --- | --- |
| Forget what was learnt under another config | A standing fault becomes normal. Not built. |
| Save the config's text, load under it, and then change | Misses a shipped profile that changes in an upgrade. Not built. |
| Save each metric's terms and shelf, and convert on loading by the code that converts while running | Chosen. Baselines are version 8. |

Wrong guess: that the hash would settle every poller's label. With two pollers, the second gets a new series, which learns a standing fault. If both directions are bad, the repair then alerts, as it did before. Copying the first's baseline would alert wherever the two differ, which is a reason to part them. So that is a known issue.

Two tests wanted a faulty line blind after a run that ignored its metric. They now want it to alert, and still never to pass. A fault that began after the last save must still be blind.

| was | is |
| --- | --- |
| `TestANewConfigThatDropsAFaultsBaselineRaisesADoubt` | `TestARunThatIgnoresAFaultsMetricKeepsItsBaseline` |
| `TestANewConfigRaisesADoubtWhateverTheLastWindowShowed` | `TestANewConfigPassesNoFaultWhateverTheLastWindowShowed` |

## The labs

With seed 771903, `detectors drills --all --lines 40` and `trial '/lines=40,'` printed the same as before the fleet had a metric config. The drills ran just before this change, and the trial after it. Neither restarts a collector or uses anchors.
