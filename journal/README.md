# Journal

Each entry records one decision: the problem, the options with their numbers, and why one won. An entry describes its own day.
For how Quorvet works now, read [the manual](../README.md#documentation).

Each file in [bugs/](bugs) records one bug: who found it, how it showed, its cause, its fix and its test. They are not listed here.

| subject | entries |
| --- | --- |
| From the close to the set | [the path](the-path.md), [storms](storms.md), [when to stop](when-to-stop.md), [turnout](turnout.md), [the worst attack](worst-attack.md), [late lists](late-lists.md), [failing leaders and stray reports](failing-leaders.md), [delivering sets](delivering-sets.md), [missed windows](missed-windows.md), [their return in a storm](storm-return.md), [the waits](window-waits.md), [elections that looked like outages](elections-and-outages.md) |
| The alert rule | [safety](rule-safety.md), [power](rule-power.md) |
| Committees | [their size](placement-committees.md), [widening](placement-widening.md), [changes](placement-changes.md), [regions and whole nodes](placement-regions.md), [sites](sites.md), [edits](inventory-edits.md), [a large one beside leases](overtaken-edits.md), [addresses and labels](facts.md), [active faults](active-faults.md), [anchors](anchors.md), [a test of them](anchors-from-outside.md), [five wrong answers](moves-known-issues.md) |
| The collector | [the fleet's list and config](fleet.md), [probing](probing.md), [one budget of probes](probing-budget.md), [its test from outside](probing-tested.md), [volleys](probing-volleys.md), [their test](probing-volleys-tested.md), [swells, lulls and first bursts](swells-and-lulls.md), [spikes after a repair](spikes-after-a-repair.md), [limited modems](probing-limited.md), [feeds](feeds.md), [OTLP](otlp.md), [Kafka](kafka.md), and [its test](kafka-test.md), [profiles and identity](profiles-and-identity.md), [late samples](collector-late-samples.md), [the close](collector-close.md), [memory](collector-memory.md), [its whole cost](collector-cost.md), [calm series](calm-series.md), [a test of those savings](collector-cost-tested.md), [the reserves' share of it](reserve-memory.md), [large files](large-files.md), [crashes](collector-crashes.md) |
| The collector's test | [a stated null](detection-stated-null.md), [counts and counters](detection-counts-and-counters.md), [spells and tails](detection-spells-and-tails.md), [spans](detection-spans.md), [beats, places and renames](beats-places-and-renames.md), [their test](metrics-tested.md), [caches and renumbering](caches-and-renumbering.md) |
| Incidents | [places](incidents-places.md), [slow deaths and moved lines](incidents-slow-deaths.md), [the network at a glance, and labels](glance-and-labels.md), [a test of those two](pages-tested.md), [nights, warm-ups and edits](pages-too-many.md), [opening](incidents-opening.md), [late alerts](incidents-late-alerts.md), [paging](paging-outbox.md), [their test from outside](on-call-test.md), [reasons](reasons.md), [graphs](graphs.md), [reports](reports.md), [every interface, timed](interface-timings.md), [a test of habits and reports](habits-and-reports-tested.md) |
| Suspects | [framing](suspects-framing.md), [polling](suspects-polling.md), [hindsight](suspects-hindsight.md), [vantage](suspects-vantage.md) |
| The log | [recovery](log-recovery.md), [storage](log-storage.md), [corrupt blocks](corrupt-blocks.md), [latency](log-latency.md), [slow disks](log-slow-disks.md), [false elections](false-elections.md), [late attempts](late-attempts.md), [clocks](shared-clock-errors.md) |
| Connections | [a collector's links](collector-links.md), [an aggregator's](links.md), [reconnection](reconnection.md), [pacing by load](pacing-by-load.md), [handshakes](handshakes.md), [the CPU budget](cpu-budget.md), [a place in it](budget-places.md), [ending certificates](ending-certificates.md), [joining](joining.md), [its test and the fleet's](joining-tested.md), [changes of config](config-changes.md), [trusting peers](trusting-peers.md), [tokens in a partition](tokens-in-a-partition.md), [roles and the record](roles-and-record.md), [sign-on](sign-on.md) and [its test](sign-on-tested.md) |
| Cost and size | [a calm window](idle-cost.md), [its wake-ups](wake-ups.md), [memory](aggregator-memory.md), [starts and more lines](starts.md), [mergers](mergers.md), [the large size on separate machines](large-size-on-machines.md) |
| Testing | [CI](ci.md), [the race detector](race-detector.md), [the simulator](simulator.md), [simulated clusters](simulated-clusters.md), [their last breaks](simulator-breaks.md), [the audit](audit.md), [its scenarios](audit-scenarios.md), [its runs](audit-runs.md), [its excuses](audit-excuses.md), [a second reading of its rules](audit-second-reading.md), [its regions, sites and edits](audit-regions-sites-edits.md), [on separate machines](audit-machines.md), [starvation](audit-starvation.md), [drills on a busy machine](drills-under-contention.md), [drills and late reports](late-drills.md), [missed windows](missed-windows-tested.md), [regions and storage](placement-and-storage-tested.md), [metrics](metrics-tested.md), [edits](edits-tested.md), [the fixes of known issues](fixes-tested.md), [mergers](mergers-tested.md), [the last audit](last-audit.md) |
| The project | [the first baseline](baseline.md), [the published figures](figures.md), [past runs](past-runs.md), [folders and names](layout.md), [the manual](manual.md), [its caveats](caveats.md), [the promises that were weakened](weakened-promises.md) |
| Fixes after 0.5.0 | [acknowledgements cover one outage](acknowledgements-cover-one-outage.md), [cost of the fixes after 0.5](cost-of-the-fixes-after-0.5.md), [edits end no fault](edits-end-no-fault.md), [limits sorted](limits-sorted.md), [room for answers](room-for-answers.md), [slow faults](slow-faults.md), [states and dropped samples](states-and-dropped-samples.md), [what a restore keeps](what-a-restore-keeps.md), [when a late list ends](when-a-late-list-ends.md), [addendum](addendum.md), [detection baseline rules](detection-baseline-rules.md), [pauses and elections](pauses-and-elections.md), [blind until time tells](blind-until-time-tells.md), [large edits](large-edits.md), [probing escorts](probing-escorts.md), [start without a cluster](start-without-a-cluster.md), [witnessed starts](witnessed-starts.md), [the last attempts at detection](last-attempts-at-detection.md), [the last runs at full size](size-last-runs.md) |
| Their tests from outside | [core](core-fixes-tested.md), [detect](detect-fixes-tested.md), [feeds](feeds-fixes-tested.md), [inventory](inventory-fixes-tested.md), [pages](pages-fixes-tested.md), [probing](probing-fixes-tested.md), [recovery and access](recovery-and-access-fixes-tested.md), [access fixes tested](access-fixes-tested.md), [addendum fixes tested](addendum-fixes-tested.md), [feeds second test](feeds-second-test.md), [leads](leads.md), [mergers second test](mergers-second-test.md), [old tests replayed](old-tests-replayed.md), [pages second test](pages-second-test.md), [record second test](record-second-test.md), [detector cycle fixes tested](detector-cycle-fixes-tested.md), [elections fixes tested](elections-fixes-tested.md), [pages second fixes tested](pages-second-fixes-tested.md), [baseline fixes tested](baseline-fixes-tested.md), [changed third test](changed-third-test.md), [credentials fixes tested](credentials-fixes-tested.md), [outage fixes tested](outage-fixes-tested.md), [readers fixes tested](readers-fixes-tested.md), [readers third test](readers-third-test.md), [record third test](record-third-test.md), [restarts fixes tested](restarts-fixes-tested.md), [size third test](size-third-test.md), [stall fixes tested](stall-fixes-tested.md), [states fixes tested](states-fixes-tested.md), [size fixes tested](size-fixes-tested.md), [last fixes tested](last-fixes-tested.md), [changed fourth test](changed-fourth-test.md), [manual fourth test](manual-fourth-test.md), [record fourth test](record-fourth-test.md), [upgrade fourth test](upgrade-fourth-test.md), [backlog fixes tested](backlog-fixes-tested.md), [clocks fixes tested](clocks-fixes-tested.md), [heavy fixes tested](heavy-fixes-tested.md), [paging fixes tested](paging-fixes-tested.md), [rules fixes tested](rules-fixes-tested.md), [syncs fixes tested](syncs-fixes-tested.md), [verdicts fixes tested](verdicts-fixes-tested.md), [the last record check](last-record-check.md) |
| Fixes after 0.6.0 | [a leader is judged by its sets](a-leader-is-judged-by-its-sets.md), [a line that returns](a-line-that-returns.md), [alerts end with repairs](alerts-end-with-repairs.md), [ci queue](ci-queue.md), [complete addresses](complete-addresses.md), [confirmed means synced](confirmed-means-synced.md), [disks that fill together](disks-that-fill-together.md), [due series](due-series.md), [ends that alertmanager drops](ends-that-alertmanager-drops.md), [errors before and after an alert](errors-before-and-after-an-alert.md), [exporters profiles](exporters-profiles.md), [faults that a score called lost](faults-that-a-score-called-lost.md), [folded epochs](folded-epochs.md), [guessed time](guessed-time.md), [kafka no search](kafka-no-search.md), [lists end at the cutoff](lists-end-at-the-cutoff.md), [one answer in every form](one-answer-in-every-form.md), [one place decides a page](one-place-decides-a-page.md), [onsets around lost disks](onsets-around-lost-disks.md), [reports at hand](reports-at-hand.md), [scoreboard](scoreboard.md), [sign on shared grants](sign-on-shared-grants.md), [slow pollers](slow-pollers.md), [three known issues and the guarantees](three-known-issues-and-the-guarantees.md), [totals of an unknown kind](totals-of-an-unknown-kind.md), [traffic is use](traffic-is-use.md), [two values at one time](two-values-at-one-time.md), [where an incident happened](where-an-incident-happened.md) |
| Their tests, after 0.6.0 | [counters tested](counters-tested.md), [gauges tested](gauges-tested.md), [intake tested](intake-tested.md), [late lists tested](late-lists-tested.md), [leaders and disks tested](leaders-and-disks-tested.md), [meanings tested](meanings-tested.md), [probes tested](probes-tested.md), [runs after the fixes tested](runs-after-the-fixes-tested.md) |

## Replaced by later entries

| entry | replaced by | what changed |
| --- | --- | --- |
| [incidents-alertmanager](incidents-alertmanager.md), [incidents-escalation](incidents-escalation.md) | [paging-outbox](paging-outbox.md) | An acknowledgement ends the page, and is no silence. |
| [incidents-ownership](incidents-ownership.md), [incidents-slow-polls](incidents-slow-polls.md), [incidents-remnants](incidents-remnants.md) | [incidents-places](incidents-places.md) | An incident is a place, and its identity is no longer inferred. |
| The hand-overs in [active-faults](active-faults.md), and [reserve-memory](reserve-memory.md) | [anchors](anchors.md) | The cluster keeps one level for each series. |
| [outage-backlog](outage-backlog.md) | [missed-windows](missed-windows.md) | No set waits for a backlog, which is pulled. |
| [probing](probing.md), in part | [probing-budget](probing-budget.md) | A committee takes turns, and goes faster after a loss. |
| [gathering](gathering.md) | [the-path](the-path.md) | Owners push their views, and each report goes to one owner. |
| [stopping-rule](stopping-rule.md) | [when-to-stop](when-to-stop.md) | No window waits for a line in doubt. |
| [delivering-windows](delivering-windows.md), in part | [delivering-sets](delivering-sets.md) | Readers get a compact set from the first commit. |
| [placement-standing-faults](placement-standing-faults.md), and the waits in [placement-changes](placement-changes.md) | [active-faults](active-faults.md) | Baselines are handed over, so no change waits for a repair. |
| The earlier test: [candidates](detection-candidates.md), [faults as noise](detection-faults-as-noise.md), [second pass](detection-second-pass.md), [hidden tails](detection-hidden-tails.md), [faint faults](detection-faint-faults.md), [an outside trial](detection-outside-trial.md) | [detection-stated-null](detection-stated-null.md) | Healthy is stated, and not learnt from other lines. |
| [collector-series](collector-series.md), [feed-series](feed-series.md) | [profiles-and-identity](profiles-and-identity.md) | A series is known by its labels, and never by its values. |
| [suspects-framing](suspects-framing.md), option 3 | [suspects-hindsight](suspects-hindsight.md) | Later windows settle a contradiction. |
