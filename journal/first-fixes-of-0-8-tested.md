# The first fixes of 0.8, and who tried to break them

0.7.0 had 112 scripted cases open, of which 51 were marked to be fixed first. Each fix has its file in [bugs/](bugs). This entry has what was checked, and what was not.

## New testers

Three tried the build before any of these fixes, for 30 to 40 minutes each.

| part | finds | fixed |
| --- | --- | --- |
| The core, and the record check | 5, of which 4 lost clear faults | All |
| Clients and connectors | 9, of which 4 were new since 0.7.0 | All |
| The operator's tools | 6 | All but `ops-new-leader-rings-after-restore`, which was not traced |

The record check covered 3,989 windows in 15 runs, with the checkers that there were. Three runs broke a rule. Two were the checkers' errors, and one was probably a stale alert behind a relay.
It covered B1, B3 to B5, C1, C2, C14, C16, C21, K1, L1, P9, A2 to A4, A9 and A10 in full, and some others in part. It is to be extended to every promise that a record can show.

## Testers of the fixes

Six more each took one group of fixes, on real processes.

| group | finds | made by the fixes |
| --- | --- | --- |
| The cluster | 4 | 4 |
| Relays and feeds | 5 | 4 |
| Pages | 12 | 12 |
| Pings | 5 | 5 |
| Causes and anchors | 9 | 6 |
| Smaller fixes, and the repaired put | 5 | 4 |

So the fixes made 35 bugs, which their own random tests had all missed. Most were in a rule's meeting with a second feature: a rule's page with a place's, an excused silence with a flapping line, a replaced modem with a second link.
**The fixes of those 35 had no further tester,** except the first three of the put, in which the next tester found two more. Each was rerun against its own case. They are the first place to look next.
`pings-short-outages-read-healthy` still shows, and `vf-lone-glitches-add-up` is only narrowed. Both are known issues. They stay, since the bugs that those fixes ended were worse. The scoreboard's three whole runs were made before the second change to pings.

## The main job

One run at full size, on one shared machine of 32 cores, before the last fixes to collectors. Its collectors are simulated.

    quorvet demo --lines 2000000 --collectors 12000 --regions 25 --window 10s --source p-values --windows 30 --readers 40 --aggregator-cores 2 \
      --address-changes 25 --seed 8202 --storm-every 7 --storm-share 1 --storm-varied --kill leader --kill-every 12

A tenth lied, four windows were storms on every line, and two leaders were killed. Three of the five voters were paused for 40 s.
The mean FDP was 0.11%, and no clear fault was lost. The pause deferred three windows, one of them a storm, whose 39,688 clear faults came as late alerts. The next set took 8 s, and the median 216 ms. A voter took 655 MiB at most.

## The cases

286 cases ran before the testers' finds were fixed, on a machine with a load of 100 to 280: 261 passed.

- Seven older ones fail or give no result, as at 0.7.0. `oncall-blind-incident-swallows-fault` gave none, and passed once the load had fallen.
- `specs-relay-journal-ends-in-zeros` names the folder `journal-1`. A copy that names `journal-2` passes, with its control.
- These 16 still show, and are in the known issues. None was marked first: `edge-accept-ignored-by-pinged-port`, `edge-single-sample-poller-falls-behind`, `page-acknowledged-fault-rings-after-502`, `page-listed-line-returns-unsilenced`, `page-retiring-silenced-lines-pages`, `page-slow-answers-make-power-cut-page`, `page-up-to-pages-for-repaired-lines`, `report-old-off-lines-are-a-power-cut`, `report-onu-number-reused`, `report-port-comes-back-worse`, `report-uptime-pages-at-start`, `specs-full-disk-starves-prometheus`, `specs-zte-ports-have-two-numbers`, `use-left-lines-lose-their-cause`, `use-repaired-port-gets-degraded-ticket` and `use-slower-light-pages-as-blind`.

The five `scale-` cases that were marked first pass. The `load-` and `stress-` cases were not run. Nor were `scale-late-reports-page-a-power-cut`, `scale-collector-slows-past-300000-series` and the two older `scale-` ones.

## Tests that failed once

| test | cause |
| --- | --- |
| `TestAMetricConfigReachesTheFleetAndOutlastsRestartsAndARestore` | [The product](bugs/edge-fleet-list-keeps-old-config.md). |
| `TestAnOldListOfPartitionsLosesNoState` | The test deleted records at the very instant of a fetch. |
| `TestEndToEnd`, at a load of 250 | Starvation: its windows are 250 ms, and its sets took 700. The build before the fixes fails alike on a starved core, and both passed 6 of 6 otherwise. |
| `TestACutBesidePlannedWorkPagesForItsOwnLinesAndPlace`, at a load of 80 | **Not found.** Its output was lost, and 760 more runs passed. A race in its set-up, which fails another line of it, is mended. |

## Not done

- Many open bugs are listed, but have no test that is expected to fail.
- The drills keep their excuses `contest` and `hasSpell`. The audit counts its excuse for withheld verdicts, which is no narrower. The product's own draws are not seeded in tests.
- The judge of pages is not written, and only part of each line's spell is stored. The relay's random test has one relay, and no Kafka or moves. It fails 3 of 1,000 unused seeds, two of them for no known reason.
- The journal, the log of samples, the spool and the archive still have a reader each.
- A late fault is repeated in present sets until it has a majority, and does not go into its own window's late list.

## Leads

- One flipped bit in `members.json` is accepted. A relay that loses its disk after all aggregators were replaced is stranded.
- After a restore, an addendum that was complete came back empty. A new leader on full disks commits windows until it hears of the others' disks.
- A relay's placeholder for a poll that it no longer has may pass for a sign of life. A real cause of 0 that is read back from Kafka is ignored.
- From 400,000 lines, the backlog may starve while each set takes a whole window.
- NetBox: renaming a line back revives its old labels, and chained renames leave labels on the wrong device.
- Standing partial loss can read healthy for up to 2 minutes after power returns. With 21 collectors, a 90 s outage in a limited modem's first 5 minutes did not alert.
