# The promises, and the rule that checks each

A model that wrote none of the product listed what the brief and the manual promise, and held each against the audit. [The results](off-lines-places-and-horizons-checked.md) have their own entry.

A name such as `not-hidden` is a rule of [the Go checker](../audit/README.md#the-rules), which mostly runs in simulated time. A code such as N3 is a rule of [the outside checker](../audit/outside/README.md), on unchanged programs. Those in bold were added with this list.

## The brief and the guarantees

| promise | real processes | simulated |
| --- | --- | --- |
| Decided once | B1, A4, **N1** | `same-bytes`, `chain`, `kept` |
| Visible only once a majority has it on disk, and in order | B2, A3, and power cuts with `--disks` | `majority`, `in-order`, `latest` |
| A mean FDP of at most 5% | B3, B8, **E7** | `false-alerts`, `admitted` |
| Published within 15 s, or deferred. No report is invented. | B4, C16, B5 | `true-label`, `readable`, `not-invented` |
| No clear fault is hidden | C1, C10, **E8**, **D14** | `not-hidden`, `weak-found` |
| Blindness is named | C2, D4, G4 | `blind-named`, `not-blinded` |
| No waiting | C3, **E10** | `not-held`, `not-deferred` |
| Probes cause no fault | G2, on modems that limit pings. It counts alerts, and not pings. | |
| An addendum only grows, and a complete list has none | A2, C2 | `same-bytes`, `late-named` |
| An addendum waits until its horizon, which an outage starts again | **H1** | |
| It then ends, its list is incomplete, and its lines stay undecided | **H2**, **H3** | `not-hidden` |
| A minority that is back by the horizon loses no fault | **H4** | `not-hidden` |
| Nor does a committee that was cut off for longer | **H4**, for 330 s | `not-hidden` |
| The bounds of a day, 8,730 edits and 16 moves | None: a run lasts minutes. | Tests in `audit/simcluster` |
| A merger's failure causes no election, and holds up no set | **M1**, C3 | `no-election` |
| With all mergers down, faults go into addenda | C1 | `not-hidden` |
| One voter's wrong clock, or any collector's, costs nothing | Every rule, and **T2** | Every rule |
| Limits on clients | None. The liars keep to them. The tests of `ingest` and `listener` pass them. | |
| The times in the table of failures, and all figures of speed | None. These clusters are small, and share their cores. | |

## Causes

| promise | real processes | simulated |
| --- | --- | --- |
| A line is off only if most of its committee say so | **N3**, beside liars that call every line off | `not-invented` |
| An off line does not alert, whatever its light says, and is not healthy | **N4**, **N5**, B8 | `blind-named`, `not-blinded` |
| It is on no other list | **N2** | `not-invented` |
| It raises no ticket | **N6** | |
| Histories, reports and the network show it | A9, I13, A1, which now know off lines | `explained` |
| A power cut is an incident, and never pages | **N7**, **N8** | |
| Makers' codes, last-down causes, lost dying gasps, and the waits for a cause | None. The load sends one state, in words. The tests of `detect` and `incident` have the rest. | |

## Places

| promise | real processes | simulated |
| --- | --- | --- |
| Decided once with the set, under a digest and a chain | B1, **N1** | `chain` |
| A lying minority makes no place alert, in its committee or outside it | **P1** | `not-invented`, `admitted` |
| A step in a port's light alerts, and ends with its repair | **P2**, **P1** | |
| It gets a ticket, which never pages | **P3**, **N7** | |
| A clear place whose honest reports are in time for the set is not hidden | None: real collectors' reports are not on record, nor so whether they were in time. | `not-hidden` |
| Places change no line's alert | **D14** | |
| At most 5% of alerts on places are false | P1 allows none where the truth is known. | Counted |
| Slight loss of pings on a port | None. `audit/probing` has it. | |

## Relays

The simulator has no relay.

| promise | real processes |
| --- | --- |
| Within 5 s, no line of a silent relay is healthy | **R1**, **R4**. Not tried with collectors that also probe those lines. |
| With three, the other two decide | **R2**, C1 |
| One false source of three changes no clear verdict | **R3** |
| A confirmed write is on the relay's disk, and reaches each member | **R5**, **R7**, **R8**, through power cuts of the relay and of all members |
| A relay that has lost its data leaves such lines blind | **R5**, **R6** |
| It feeds and restarts with no aggregator | **R5**, **R7** |
| The bounds of 90 s and 64 MiB, changes of the table, and revocation | None. The tests of `relay` and `audit/regions` have them. |

## The inventory

| promise | real processes | simulated |
| --- | --- | --- |
| A confirmed edit is kept, and a refused one changes nothing | P9, A5, **E1**, **E3** | `edit-kept`, `edit-taken` |
| An edit is safe to repeat, and no late attempt undoes a newer one | **E1**, **E5**, **E6** | `not-undone` |
| A large edit shows all at once, and an export is of one moment | **E2** | `atomic`, for small ones |
| Smaller edits go on meanwhile, and are not lost | **E4** | |
| They win over it | E6, only where the small one was sent after the large one's answer. No client can see when a large edit begins to be built. | |
| Lines are added and retired from the edit's first window | P8, **E9** | `in-force` |
| A new address reaches collectors in 2 s, and fakes no fault | G2, with `--people leaser` | `addressed` |
| Risks, spreadsheets' damage, displaced lines, `apply` in steps, and NetBox | None. These have tests in their packages. | |

The large edits have JSON reporters. No run has real collectors on so many lines.

## Recovery and the API

| promise | real processes | simulated |
| --- | --- | --- |
| A voter with an old or empty disk gives no wrong answer | B1, B2 | `recovers` |
| A restore loses only what came after its backup, and undoes no revocation | O3, O4, S4, `views.py` | `stays-lost` |
| Members can be added and replaced amid failures | `members.py` | `finishes` |
| `status` names a wrong clock | **T1** | |
| If all clocks jump, the cluster keeps its time, warns, and then follows. No window is decided twice. | **T3** to **T6**, for jumps of 12 to 25 s | |
| Jumps of over 10 minutes, corrupt blocks, and the disks' reserve | None here. See the tests of `clock`, `raftlog` and `audit/simcluster`. | |
| Statuses, digests, lists and summaries | A3, A4, B1 | `chain` |
| Events are numbered alike, notes and silences are made once | A5, A6, A7 | `same-events`, `confirmed` |
| Followers get everything once | A10, A11, `views.py` | |
| Pages follow incidents | I6, I8, `oncall.py` | `paged`, `withdrawn` |
| Each role opens only its own doors | S1, S2, S7 | |
