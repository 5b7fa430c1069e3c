# Storing sets, undecided lines and late alerts

A set must be readable from its first commit, and a window may gain late alerts for 10 s after that. The record and its digest
are documented, and must not change.

| question | options | chosen, and why |
| --- | --- | --- |
| What covers a late list? | The next record's digest; a digest for every window; a chain of the windows with undecided lines | The last. The first changes a documented text. The second stores about 80 bytes for every calm window, and old windows have none. |
| When is an empty list final? | At `Decide`; at `AppendRecord` | At `AppendRecord`. Its status follows the record's label, and a final list never changes. |
| What does a restore do with a set that awaited its label? | Label it anew; keep the set and lose the record | The second. The lost cluster may have served a record with another label and digest. |
| And with an empty list behind an open one? | Serve it; 410 | 410. Its `previous` depends on the list that was lost. |
| Are undecided lines kept apart from blind ones? | Only the union; both | Both. A dark committee's lines are undecided too, and must page. Lines that liars made undecided must not. |

A set that the release's `Decide` committed is not served before its label. Otherwise replicas that applied a later `Lose` before
and after the upgrade would differ on whether it was kept.

## The entry's size

From `go test ./internal/model/state -run '^$' -bench Storm`, with 2,000,000 lines, on two cores of a busy machine:

| window | bytes | encode | check and apply | `AppendRecord` |
| --- | --- | --- | --- | --- |
| every line alerts | 2,000,056 | 6 ms | 5 ms | 75 ms |
| a scattered half | 1,248,983 | 4 ms | 2 ms | 35 ms |
| a tenth alerts, and the rest are undecided | 1,068,644 | 21 ms | 17 ms | 68 ms |

A scattered set of at least an eighth of the lines is a bitmap. At that density a Rice code would be about half the size, but
both are small beside the byte for each e-value, and a bitmap is decoded a word at a time. The last row is slower because three
lists of 1,800,000 lines are expanded in order to be checked.
