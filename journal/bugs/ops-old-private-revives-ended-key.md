# An old copy of private/ brought back an ended key

Found by a second tester of the operator's tools.

**How it showed.** With the copy from `init` put back after a rekey, `add-aggregator` gave the new aggregator the ended key. It took the stolen token, and refused the present ones.

**Cause.** Nothing compared the key with anything.

**Fix.** Every command that uses `private/` first checks that its key signed the folder's own tokens, and says where the present key can be found. If the tokens are as old as the key, the cluster refuses them.

**Test.** `TestACopyOfPrivateFromBeforeARekeyIsRefused`.

**Cost.** None.
