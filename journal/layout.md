# Folders and names

At 341c992 `internal/` had 35 sibling packages, and no path said which program a package belonged to. `Term`, `Roster`, `Level` and
`standing` each had several meanings. Other names were private metaphors, such as `door`, `Office` and `Testify`.

## Folders

| folder | holds |
| --- | --- |
| `collector` | The edge program |
| `aggregator` | The server |
| `model` | What both agree on: the rule, placement, incidents, the replicated state and the wire formats |
| `raftlog` | The replicated log and its recovery |
| `pki` | Certificates, tokens and nodes' folders |
| `offline` | `decide`, `detect` and `backtest`, which need no cluster |
| `sim` | Synthetic fleets |
| `display` | Tables, JSON and CSV for the command line |
| `support` | The clock, durable files, CSV, and a test helper |

`internal/layout_test.go` says which folder may import which. The model still imports `raftlog`, for the interfaces through which
the state machine reaches storage. It no longer imports `pki`: the roles, identities and pins that the state records are in `model/principal`.

`placement` had both the inventory and the dealing of seats, and the dealing read the inventory's private lists. The inventory, its files and its
spelling rules are now `model/topology`, which knows nothing of collectors. `inventory` was the first choice of name, but many variables have it.
An encoded epoch interleaves both, so each package writes its own sections, through `support/varints`. The bytes are the same.

## Old and new names

Entries written before the move may use the old ones. Nothing that is stored, sent or shown to users changed, so the log's JSON still
says `roster`, and the call for verdicts is still `testify`.

| old | new | old | new |
| --- | --- | --- | --- |
| `door` | `aggregator/listener` | `Term`, `TermFor` in `state` | `ActiveEpoch`, `EpochFor` |
| `intake` | `aggregator/ingest` | `Found`, `Settle` in `state` | `Bootstrap`, `AppendRecord` |
| `shard` | `aggregator/reports` | `Testify` | `Verdicts` |
| `triage` | `aggregator/incidents` | guests, strangers | connections, unauthenticated |
| `suspect` | `aggregator/suspects` | `Office`, steward | `Planner`, reconciler |
| `evidence` | `model/fdr` | `Trouble` | `ActiveFaults` |
| `ledger` | `raftlog` | `Rehearsal` | `WarmupReport` |
| `Roster` in `core` | `Membership` | `Level` in `detect`, `evidence`, `state` | `Baseline`, `LogE`, `CommandLevel` |
| the collector's `roster` | `lineTable` | `Situation`, `Docket` | `Constraints`, `Scorers` |
| `Foresee`, `Settle` in `detect` | `Forecast`, `Learn` | `ErrInDoubt` | `ErrOutcomeUnknown` |

`Finalize` was the first choice for `Settle`. But "final" already describes a late list, which can come seconds after the record.
`Testimony` stays, because the API has the word.

## Shell completion keeps its own code

Two libraries fit kong. When this was checked, in January 2027, the newest release of `willabides/kongplete` was from November 2023, and
the newest on offer of `jotaen/kong-completion` from October 2022. Neither was tried. `cmd/quorvet/completion.go` has under 100 lines,
a quarter of them the three shells' scripts, so a dependency that nobody keeps would save little.
