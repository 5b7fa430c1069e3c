# `verify` failed on an aggregator that a restore left out, and its removal could not be repeated

**Found by** the tester of the operator's tools.

**How it showed.** After the manual's restore, `verify` exited 1 on a sound cluster. Once the address had been added again, `remove-aggregator` said that there was no such index.

**Cause.** Both took the operator's `cluster.json` for the list of members.

**Fix.** `verify` passes over an address at which nothing serves, if no serving aggregator lists it or the index that answers there. It names the address. Every member must still pass.
`remove-aggregator` takes any index below the folder's next.

**Test.** `TestVerifyPassesOverAnOldAddressAndNoMember` and `TestAnAggregatorThatARestoreLeftOutIsRevokedBeforeItIsForgotten`.
`TestEveryAggregatorIsReplacedUnderLoad` expected a repeated removal to be refused. It now expects that of an index that was never given out.

**What failed on the way.** Going by the address alone would have passed over a recovering member that is asked by another name.

**Cost.** None.
