# A manual of half the length

**Problem.** At 341c992 the pages under `docs/` had about 34,000 words. They were dense, used terms before defining them, and mixed
instructions with the record of past runs. Sentences such as "Collectors that can only be spares are no cover" could not be understood without the code.

| option | why not, or why |
| --- | --- |
| Reword every sentence, and keep every fact in `docs/` | Plain sentences are longer than dense ones, so the manual would have grown. |
| Generate reference pages from the flags and the OpenAPI document | They would repeat `--help` and `/v1/openapi.yaml`, which are already there. |
| Keep what an operator acts on, and point to the rest | Chosen. |

The rest went to the place that is most likely to stay true: flags to `--help`, fields to the OpenAPI document and the score's type,
thresholds to the constants beside their code, and the proof of recovery to `guard.go`. The cost is that a reader who wants an exact threshold, such as
when a storm lets go of its lines, must now read `internal/model/incident`.

The commands of `docs/operations.md` are unchanged, and a test still runs them. The five-machine recipe moved to `docs/install.md`, and now uses the
collector's own probes in place of Prometheus. Its earlier form was run on six `systemd-nspawn` containers of Debian 12. The new form has not been run under systemd.

## Figures that left the manual

All are from a busy 32-core virtual machine, at 2,000,000 lines.

| what | measured |
| --- | --- |
| `status`, `changes`, `revoke`, `rekey`, adding or removing an aggregator | 0.1 to 0.6 s |
| The dry run of a change of collectors; `apply --lines`; `renew --all` | 0.3 to 0.8 s; 4 s; 6 s |
| `backup` and `restore`, of 39 MB | 0.4 s and 0.8 s |
| `verify` of a year without alerts; of a day with 6,000 a window, with all contents | 1.3 s; 3.8 s |
| Merging one committee: quiet; with every line faulty | 18 µs; 1.0 ms |
| Ranking 3,000 candidates; 2,000,000 | 0.3 ms; 32 ms |
| Tracking active faults, with 0.3% of lines faulty and 2% off | 3 ms and 17 KB a window |
| Tracking incidents: an ordinary window; every line alerting | 3 ms; 0.25 s |
| `lab/incidents --seed 7107 day --rho 0.9 --poll 1,3,6,30 --stagger` | 183 incidents, 88 on always-broken lines, none false, 53 pages |
| `lab/incidents --seed 7103 day --rho 1 --noise port` | 110 incidents, 1 false, 58 pages, 2 of them false |

## The second cut

With regions, sites and edits, the manual had grown to 35,600 words by `wc -w`. The aim was 24,000. It came to 25,700, so the aim was missed.

Of the 10,500 words that left it, about 9,600 were moved, and only 900 were cut:

| went to | words | what |
| --- | --- | --- |
| READMEs beside the audit, the simulator and the labs | 5,400 | The audit's rules, the attacks and the score, and the labs' results |
| Package comments | 2,200 | The window's waits, elections, the thresholds of incidents, and the schedule of trains |
| [Past runs](past-runs.md) | 2,100 | Figures of earlier releases |

We expected rewording to save more. But what is left is mostly reference: settings, formats, steps, promises and limits.
Moving that out too would meet the figure, and send an operator to the source. The manual will next get shorter when the product has fewer rules.

## The third cut

With mergers, Kafka, graphs and reports, the manual was back at 30,600 words. Many of its sentences could be understood only by somebody who knew the code.

The second cut concluded that what was left was reference, and could not go. That was wrong. We had asked of each sentence whether it was true.
This time we asked whether an operator would do anything differently for it. About 9,000 words failed that test: mostly thresholds that cannot be set, and steps that the product takes by itself.

| option | why not, or why |
| --- | --- |
| Shorten the sentences | They were too terse already. |
| One page for all limits | A limit is looked for beside the feature that it limits. |
| Keep what an operator acts on, and put the rest beside its code | Chosen. The cost is that the Debian package, which has only `docs/`, lacks the proof and the digests' format. |

| from | to |
| --- | --- |
| `statistics.md` | `internal/model/fdr/doc.go`. Its conditions and its figure are in `guarantees.md`. |
| `architecture.md` | [internal/README.md](../internal/README.md) |
| `simulation.md`, `audit.md` | The READMEs of the [simulator](../internal/sim/README.md) and the [audit](../audit/README.md) |
| `regions.md` | `placement.md` |
| `graphs.md`, `reports.md` | `console.md`. Rounding, the median and costs went to the packages `graph`, `reason` and `spells`. |
| `log.md`, too few voters, restores and clocks | `recovery.md`. The formats are in the changelog. |
| The digests and the compact set | `client/doc.go` |
| The finer limits on clients, repeats and feeds | The packages `ingest`, `api` and `feed` |
| Finer thresholds | The packages `detect`, `probe`, `stream`, `profile`, `kafka`, `anchor`, `placement`, `incident` and `raftlog` |
| Tables of measurements | The READMEs of `lab/detectors`, `lab/kafka`, `lab/placement` and `lab/probing` |

The promises, their conditions and the table of failures in `guarantees.md` keep their meaning. The cut changed no command of `operations.md`.
The changelog no longer lists each fixed bug, since the journal has those.

The cut left about 21,000 words, and the pages on joining, the fleet and sign-on brought that to about 22,800.
The guide's collectors now join with tokens. Its commands ran on one machine with windows of 1 s, and stand-ins for `ssh`, `sudo`, `dpkg` and systemd.
The change of regions took about 3.5 minutes a step, and we stopped it in the third of four. A second run did not wait for it, and reached the guide's end.

Each `TestLimit...` has a sentence in one of these places:

| tests about | section |
| --- | --- |
| Late labels, failing leaders, starved aggregators, silent fleets, unreachable mergers, passes | [Guarantees](../docs/reference/failures.md#limits), with its tables of failures and of clients |
| Restarts with a voter down, snapshots, restores by 0.3.0 | [Recovery](../docs/recovery.md) |
| The collector's test: warm-ups, steps, errors, outages, caches, traffic | [Detection](../docs/detection.md#where-it-fails), from "Counters" on |
| Probes, floods, swells, lost paths | [Probing](../docs/reference/probing.md#limits) |
| Standbys, swapped interfaces, unused probes; idle delta sums | [Metrics](../docs/reference/metrics.md#limits); [Collectors](../docs/collectors.md#opentelemetry) |
| Anchors | [Moves](../docs/reference/cluster.md#limits-of-moves) |
| Late addresses | [The inventory](../docs/inventory.md#addresses) |
| Incidents, suspects; Alertmanager's restart | [Incidents](../docs/reference/incidents.md#limits); [Paging](../docs/paging.md#when-something-fails) |
| The order of changes; what a removed aggregator knows | [Placement](../docs/placement.md); [Operations](../docs/operations.md#rotate-the-placement-key) |
| Baselines of version 5, faults that 0.3.0 retired | [The upgrade steps](../CHANGELOG.md#upgrade-steps) |

## A newcomer's run

We followed the README, `install.md` and the guide from a fresh clone, with windows of 10 s. Each of the guide's 33 hosts was a network namespace and an overlay of the root,
with the real package and `dpkg`. `ssh`, `scp`, `sudo`, `sysctl` and systemd were stand-ins. The program was the one from before the fixes below.

The guide ran to its end. Its change of regions took 29 minutes in four steps. From that change's second minute on, all 180 lines read healthy throughout, and no incident opened.
A restore of the nine voters then worked, once the user `quorvet` could read the backup. `scripts/check-install` passed.
A second pilot, whose collectors started 12 s apart, got a fault and the tasks of an engineer on call.

| what we met | cause | now |
| --- | --- | --- |
| A collector fell silent for good, when a line was retired during a fault. | The last window's verdicts kept their old lines and slots. `Why` gave a neighbour's causes, or panicked. A config that ignores a faulty metric also made it panic. | The verdicts move with their lines and series. Dropping them would have lost the causes that an acceptance needs. |
| Its log said nothing, and `/healthz` said `ok`. We first blamed a later restore. | A deferred `Wait` held the panic, for goroutines that needed a lock which it had left held. | `unwind.Wait` lets a panic through, at all ten such places in the two programs. |
| Late starters were `blind`, and advised accepting healthy lines. | A line that has been judged has no anchor in its first minutes. The doubt is right, and ends by itself. | They are `learning`, if the others see the line well. No verdict changed. A liar can claim it too, so it is not `ok`. |
| A starting collector said that a series "has stopped". | Its first sample was in a window that was still open. | It says that none has been tested yet. |
| `plan` said "That is for the same share" after its line on pollers. | The order of its lines. | The pollers come first. |

One wrong hint is left. A retired line that is added again can get "start its poller, or accept the line" for one window, before its first probe.

### What the third cut took too far

| went back to | what |
| --- | --- |
| `api.md` | Both digests, and that a reporter's p-values must be valid |
| `openapi.yaml` | The compact set, in full for the first time; the limits on reports and changes; what counts as a repeat |
| `guarantees.md`, `detection.md` | What the 5% covers, and the exact meaning of healthy |
| `placement.md` | The columns of the file of collectors |
| The changelog | Steps for aggregators that never vote, `--probe-every` and responders; what old collectors lack |
| Their own pages | About a dozen single limits, such as that a report counts the future as unmeasured |

A Python script that follows those formats matched 55 windows' digests, 5 late lists' and 55 compact sets from real clusters. None of the sets was a bitmap.

## Tasks first, and a reference

**Problem.** The manual had grown to about 40,000 words. Five pages restated the code's branches, and a reader could not say what some sentences meant. "Missed" had three meanings: overlooked, noticed as absent, and a kind of window.

| option | why or why not |
| --- | --- |
| Delete the exceptions | Most are limits that a `TestLimit` proves, or explain a blind line that an operator will meet. An earlier cut had to put a dozen back. |
| Move them to the packages' comments | The package installs `docs/`, and operators do not read Go. |
| One reference page | It would be 12,000 words. |
| A reference page for each subject | Chosen: `docs/reference/`. |

The seven worst pages went from 15,600 words to 7,400, and each begins with a command that was run. The whole did not shrink, since the examples and the page on the first week are new.
"Missed" is now only a window that an outage overtook, as in the API. "Doubt" is gone, but for the API's field `doubtful`.

The guide never led to a page: it only named a flag. It now does, and was followed on 33 network namespaces with the package's files and a real Alertmanager. `ssh`, `scp`, `sudo`, `dpkg`, `sysctl` and systemd were stand-ins.

### False tickets for the first week

At 162cce8b, on an unused seed, once: `go run ./audit/scoreboard --quick --lines 192 --liars none --polls 1m,5m,15m --seed 5519`.
For a million lines it gave 1,024 false incidents a day, 124 faults a day that never alerted, 3.7 false lines and 3,073 blind ones. The FDP was 1.1%.

| kinds | false incidents a day | seen in the run |
| --- | --- | --- |
| `probe-long-period` | 896 | 1 |
| `delay-decay`, `delay-cycle-begins`, `delay-trebles-daily` | 77 | 98 |
| `dsl-decay-hour`, `dsl-new` | 48 | 22 |

A wrong guess: we first wrote that margins and delays cause nearly all false tickets. They cause most of the false *lines* at any moment. A modem's false alerts are brief and many, so they make few of those and most of the tickets.

The page's example week is 200 lines with a margin and a delay every 5 minutes. On 101 of them the delay steps up by 12 to 18 ms, or back, with a chance of 0.0003 at each poll. One margin falls by 7 dB on the fifth day.
