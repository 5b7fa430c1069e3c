# A slip in `replace-aggregator` shrank the cluster

Found by reading the code, and then shown by the test.

**How it showed.** Given another voter's address, it printed "Added" and removed the old voter. Repeated after its end, it failed.

**Cause.** A member at that address was taken for an earlier attempt's.

**Fix.** An attempt notes its address in the cluster's folder first. Any other member that already does the old one's work is refused.

**Test.** `TestAReplacementNeverOnlyShrinksTheClusterAndCanBeRepeated`.

**Cost.** From another copy of the folder, a half-done replacement is finished with `remove-aggregator`.
