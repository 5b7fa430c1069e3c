# Journal

Each entry records one decision: the problem, the options with their numbers, and why one won. An entry describes its own day.
For how Quorvet works now, read [the manual](../README.md#documentation).

Each file in [bugs/](bugs) records one bug: who found it, how it showed, its cause, its fix and its test. They are not listed here.

## Design decisions

| subject | entries |
| --- | --- |
| From the close to the set | [the path](the-path.md), [storms](storms.md), [when to stop](when-to-stop.md), [turnout](turnout.md), [worst attack](worst-attack.md), [late lists](late-lists.md), [failing leaders](failing-leaders.md), [delivering sets](delivering-sets.md), [missed windows](missed-windows.md), [storm return](storm-return.md), [window waits](window-waits.md), [elections and outages](elections-and-outages.md), [when a late list ends](when-a-late-list-ends.md), [addendum](addendum.md), [lists end at the cutoff](lists-end-at-the-cutoff.md), [reports at hand](reports-at-hand.md), [a leader is judged by its sets](a-leader-is-judged-by-its-sets.md), [one wire format](one-wire-format.md), [one answer in every form](one-answer-in-every-form.md), [pauses and elections](pauses-and-elections.md), [blind for no need](blind-for-no-need.md), [outages of any length](outages-of-any-length.md), [first set after an outage](first-set-after-an-outage.md), [shorter waits](shorter-waits.md), [storm bytes](storm-bytes.md), [where the time goes](where-the-time-goes.md), [the present goes first](the-present-goes-first.md), [the worst window](the-worst-window.md), [a storm through one leader](a-storm-through-one-leader.md), [a voter's start](a-voters-start.md) |
| The alert rule | [rule safety](rule-safety.md), [rule power](rule-power.md) |
| Committees and the inventory | [placement committees](placement-committees.md), [placement widening](placement-widening.md), [placement changes](placement-changes.md), [placement regions](placement-regions.md), [sites](sites.md), [inventory edits](inventory-edits.md), [overtaken edits](overtaken-edits.md), [facts](facts.md), [active faults](active-faults.md), [anchors](anchors.md), [moves known issues](moves-known-issues.md), [edits end no fault](edits-end-no-fault.md), [large edits](large-edits.md), [a line that returns](a-line-that-returns.md), [folded epochs](folded-epochs.md), [complete addresses](complete-addresses.md), [onsets around lost disks](onsets-around-lost-disks.md), [large edits in steps](large-edits-in-steps.md), [four losses closed](four-losses-closed.md), [large edits of lines](large-edits-of-lines.md) |
| Probing | [probing](probing.md), [probing budget](probing-budget.md), [probing volleys](probing-volleys.md), [swells and lulls](swells-and-lulls.md), [spikes after a repair](spikes-after-a-repair.md), [probing limited](probing-limited.md), [probing escorts](probing-escorts.md), [alerts end with repairs](alerts-end-with-repairs.md), [quiet members](quiet-members.md), [checks within a stated limit](checks-within-a-stated-limit.md), [one budget of answers](one-budget-of-answers.md), [four false incidents](four-false-incidents.md) |
| A collector's feeds, files and cost | [fleet](fleet.md), [feeds](feeds.md), [otlp](otlp.md), [kafka](kafka.md), [kafka no search](kafka-no-search.md), [profiles and identity](profiles-and-identity.md), [exporters profiles](exporters-profiles.md), [collector late samples](collector-late-samples.md), [collector close](collector-close.md), [collector memory](collector-memory.md), [collector cost](collector-cost.md), [calm series](calm-series.md), [reserve memory](reserve-memory.md), [large files](large-files.md), [collector crashes](collector-crashes.md), [states and dropped samples](states-and-dropped-samples.md), [start without a cluster](start-without-a-cluster.md), [confirmed means synced](confirmed-means-synced.md), [guessed time](guessed-time.md), [slow pollers](slow-pollers.md), [two values at one time](two-values-at-one-time.md), [due series](due-series.md), [sample log](sample-log.md), [rows and runs](rows-and-runs.md), [a state that is still sought](a-state-that-is-still-sought.md), [series with no sample](series-with-no-sample.md), [relay](relay.md), [whole collector](whole-collector.md), [kafka scope](kafka-scope.md), [relay holds what is alive](relay-holds-what-is-alive.md), [one window for a late fault](one-window-for-a-late-fault.md), [testing at the last poll](testing-at-the-last-poll.md), [one rule for replaced states](one-rule-for-replaced-states.md) |
| A collector's test | [detection stated null](detection-stated-null.md), [detection counts and counters](detection-counts-and-counters.md), [detection spells and tails](detection-spells-and-tails.md), [detection spans](detection-spans.md), [beats places and renames](beats-places-and-renames.md), [caches and renumbering](caches-and-renumbering.md), [slow faults](slow-faults.md), [detection baseline rules](detection-baseline-rules.md), [blind until time tells](blind-until-time-tells.md), [last attempts at detection](last-attempts-at-detection.md), [errors before and after an alert](errors-before-and-after-an-alert.md), [totals of an unknown kind](totals-of-an-unknown-kind.md), [traffic is use](traffic-is-use.md), [scoreboard](scoreboard.md), [bursty totals on few lines](bursty-totals-on-few-lines.md), [habits and repairs](habits-and-repairs.md), [spells that hide a fault](spells-that-hide-a-fault.md), [dozing series](dozing-series.md), [places are tested](places-are-tested.md), [wrong answers closed](wrong-answers-closed.md), [four wrong answers that were left](four-wrong-answers-that-were-left.md), [feeds that fall behind](feeds-that-fall-behind.md), [doubtful evidence weighed](doubtful-evidence-weighed.md), [the scoreboard on three new seeds](the-scoreboard-on-three-new-seeds.md) |
| Incidents and pages | [incidents places](incidents-places.md), [incidents slow deaths](incidents-slow-deaths.md), [glance and labels](glance-and-labels.md), [pages too many](pages-too-many.md), [incidents opening](incidents-opening.md), [incidents late alerts](incidents-late-alerts.md), [paging outbox](paging-outbox.md), [reasons](reasons.md), [graphs](graphs.md), [reports](reports.md), [interface timings](interface-timings.md), [acknowledgements cover one outage](acknowledgements-cover-one-outage.md), [ends that alertmanager drops](ends-that-alertmanager-drops.md), [one place decides a page](one-place-decides-a-page.md), [where an incident happened](where-an-incident-happened.md), [off is not faulty](off-is-not-faulty.md), [policy and planned work](policy-and-planned-work.md), [ends that alertmanager drops again](ends-that-alertmanager-drops-again.md), [ranking and ticketing places](ranking-and-ticketing-places.md), [a repair needs witnesses](a-repair-needs-witnesses.md), [one page for an outage](one-page-for-an-outage.md), [a page belongs to its reason](a-page-belongs-to-its-reason.md), [the judge of pages](the-judge-of-pages.md), [many silences](many-silences.md), [incident storms](incident-storms.md), [off needs proof](off-needs-proof.md), [a storm's way to its pages](a-storms-way-to-its-pages.md), [judge what stands](judge-what-stands.md), [what a power cut explains](what-a-power-cut-explains.md) |
| Suspects | [suspects framing](suspects-framing.md), [suspects polling](suspects-polling.md), [suspects hindsight](suspects-hindsight.md), [suspects vantage](suspects-vantage.md) |
| The log, disks and recovery | [log recovery](log-recovery.md), [log storage](log-storage.md), [corrupt blocks](corrupt-blocks.md), [log latency](log-latency.md), [log slow disks](log-slow-disks.md), [false elections](false-elections.md), [late attempts](late-attempts.md), [shared clock errors](shared-clock-errors.md), [what a restore keeps](what-a-restore-keeps.md), [witnessed starts](witnessed-starts.md), [disks that fill together](disks-that-fill-together.md), [timed stops](timed-stops.md) |
| Connections and access | [collector links](collector-links.md), [links](links.md), [reconnection](reconnection.md), [pacing by load](pacing-by-load.md), [handshakes](handshakes.md), [cpu budget](cpu-budget.md), [budget places](budget-places.md), [ending certificates](ending-certificates.md), [joining](joining.md), [config changes](config-changes.md), [trusting peers](trusting-peers.md), [tokens in a partition](tokens-in-a-partition.md), [roles and record](roles-and-record.md), [sign on](sign-on.md), [sign on shared grants](sign-on-shared-grants.md) |
| An aggregator's cost and size | [idle cost](idle-cost.md), [wake ups](wake-ups.md), [aggregator memory](aggregator-memory.md), [starts](starts.md), [mergers](mergers.md), [large size on machines](large-size-on-machines.md), [cost of the fixes after 0.5](cost-of-the-fixes-after-0.5.md), [room for answers](room-for-answers.md), [size last runs](size-last-runs.md), [calm window by cause](calm-window-by-cause.md), [fewer frames and wake ups](fewer-frames-and-wake-ups.md), [voter memory](voter-memory.md) |
| Testing | [ci](ci.md), [ci queue](ci-queue.md), [loosened tests put back](loosened-tests-put-back.md), [race detector](race-detector.md), [simulator](simulator.md), [simulated clusters](simulated-clusters.md), [simulator breaks](simulator-breaks.md), [audit](audit.md), [audit scenarios](audit-scenarios.md), [audit excuses](audit-excuses.md), [audit regions sites edits](audit-regions-sites-edits.md), [audit starvation](audit-starvation.md), [drills under contention](drills-under-contention.md), [late drills](late-drills.md), [faults that a score called lost](faults-that-a-score-called-lost.md), [real fleet](real-fleet.md), [drills and chance spells](drills-and-chance-spells.md), [promises and their rules](promises-and-their-rules.md), [a relay changes no verdict](a-relay-changes-no-verdict.md), [drills with a looped feed](drills-with-a-looped-feed.md), [tests for open bugs](tests-for-open-bugs.md), [simulated time cannot repeat](simulated-time-cannot-repeat.md) |
| The project | [baseline](baseline.md), [figures](figures.md), [past runs](past-runs.md), [layout](layout.md), [manual](manual.md), [caveats](caveats.md), [weakened promises](weakened-promises.md), [limits sorted](limits-sorted.md), [three known issues and the guarantees](three-known-issues-and-the-guarantees.md) |

## Testers' reports

| subject | entries |
| --- | --- |
| From the close to the set | [missed windows tested](missed-windows-tested.md), [core fixes tested](core-fixes-tested.md), [addendum fixes tested](addendum-fixes-tested.md), [outage fixes tested](outage-fixes-tested.md), [stall fixes tested](stall-fixes-tested.md), [backlog fixes tested](backlog-fixes-tested.md), [late lists tested](late-lists-tested.md), [elections fixes tested](elections-fixes-tested.md), [outages and waits tested](outages-and-waits-tested.md), [storms tested](storms-tested.md), [calm window is tested](calm-window-is-tested.md), [a second look at the return](a-second-look-at-the-return.md), [the speed work tested](the-speed-work-tested.md), [the larger changes tested](the-larger-changes-tested.md) |
| Committees and the inventory | [anchors from outside](anchors-from-outside.md), [placement and storage tested](placement-and-storage-tested.md), [edits tested](edits-tested.md), [inventory fixes tested](inventory-fixes-tested.md), [large edits tested](large-edits-tested.md) |
| Probing | [probing tested](probing-tested.md), [probing volleys tested](probing-volleys-tested.md), [probing fixes tested](probing-fixes-tested.md), [probes tested](probes-tested.md), [ports pings tested](ports-pings-tested.md), [low limits on real collectors](low-limits-on-real-collectors.md) |
| A collector's feeds, files and cost | [kafka test](kafka-test.md), [collector cost tested](collector-cost-tested.md), [feeds fixes tested](feeds-fixes-tested.md), [feeds second test](feeds-second-test.md), [states fixes tested](states-fixes-tested.md), [syncs fixes tested](syncs-fixes-tested.md), [intake tested](intake-tested.md), [meanings tested](meanings-tested.md), [sample log and intake tested](sample-log-and-intake-tested.md), [relay tried](relay-tried.md), [whole collector checked](whole-collector-checked.md) |
| A collector's test | [metrics tested](metrics-tested.md), [detect fixes tested](detect-fixes-tested.md), [detector cycle fixes tested](detector-cycle-fixes-tested.md), [baseline fixes tested](baseline-fixes-tested.md), [verdicts fixes tested](verdicts-fixes-tested.md), [counters tested](counters-tested.md), [gauges tested](gauges-tested.md), [detection tested](detection-tested.md), [wrong answers tested](wrong-answers-tested.md), [dozing tested](dozing-tested.md), [feeds that fall behind checked](feeds-that-fall-behind-checked.md) |
| Incidents and pages | [pages tested](pages-tested.md), [on call test](on-call-test.md), [habits and reports tested](habits-and-reports-tested.md), [pages fixes tested](pages-fixes-tested.md), [pages second test](pages-second-test.md), [pages second fixes tested](pages-second-fixes-tested.md), [paging fixes tested](paging-fixes-tested.md), [readers fixes tested](readers-fixes-tested.md), [readers third test](readers-third-test.md), [rules fixes tested](rules-fixes-tested.md), [causes tested](causes-tested.md), [trying places](trying-places.md), [expiry and repairs on real processes](expiry-and-repairs-on-real-processes.md), [upgrades and causes tested](upgrades-and-causes-tested.md) |
| The log, disks and recovery | [recovery and access fixes tested](recovery-and-access-fixes-tested.md), [restarts fixes tested](restarts-fixes-tested.md), [clocks fixes tested](clocks-fixes-tested.md), [leaders and disks tested](leaders-and-disks-tested.md), [upgrade fourth test](upgrade-fourth-test.md), [timed stops tested](timed-stops-tested.md), [upgrade from each release](upgrade-from-each-release.md) |
| Connections and access | [joining tested](joining-tested.md), [sign on tested](sign-on-tested.md), [access fixes tested](access-fixes-tested.md), [credentials fixes tested](credentials-fixes-tested.md) |
| An aggregator's cost and size | [mergers tested](mergers-tested.md), [mergers second test](mergers-second-test.md), [size third test](size-third-test.md), [size fixes tested](size-fixes-tested.md), [heavy fixes tested](heavy-fixes-tested.md) |
| Testing | [audit runs](audit-runs.md), [audit second reading](audit-second-reading.md), [audit machines](audit-machines.md), [last audit](last-audit.md), [fixes tested](fixes-tested.md), [leads](leads.md), [old tests replayed](old-tests-replayed.md), [record second test](record-second-test.md), [record third test](record-third-test.md), [record fourth test](record-fourth-test.md), [changed third test](changed-third-test.md), [changed fourth test](changed-fourth-test.md), [last fixes tested](last-fixes-tested.md), [last record check](last-record-check.md), [runs after the fixes tested](runs-after-the-fixes-tested.md), [off lines places and horizons checked](off-lines-places-and-horizons-checked.md), [record check second reading](record-check-second-reading.md), [record check repeated](record-check-repeated.md), [tests compared with 0.7](tests-compared-with-0-7.md) |
| The project | [manual fourth test](manual-fourth-test.md), [manual read afresh](manual-read-afresh.md), [first fixes of 0.8 tested](first-fixes-of-0-8-tested.md), [what the fixes of 0.8 cost](what-the-fixes-of-0-8-cost.md), [the last fixes tested](the-last-fixes-tested.md) |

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
