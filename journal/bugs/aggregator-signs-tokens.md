# A removed aggregator's folder could sign an operator's token (K29)

**Found by** the project's own audit.

**How it showed.** Whoever got the disk of a retired aggregator could act as any operator, until somebody changed the key and every token.

**Cause.** A token carried a MAC, so the key that checked it also made it.

**Fix.** Tokens are signed with Ed25519. The operator's `private/token.key` has the secret half, and aggregators get the public one. The steps of `rekey` are the same.
An earlier release's key keeps working, since its tokens must. The first `rekey` replaces it, and that is an upgrade step.

**Test.** `TestARemovedAggregatorsFolderSignsNoToken`, which was the known issue, `TestWhatChecksATokenSignsNoneAsAnyKindOfKey`, `TestNoAggregatorCanSignOnceTheKeyIsFromThisRelease` and `TestARekeyReplacesASigningKeyThatWasLost`.
On real processes, a cluster of 4fb5333 was upgraded. A token that was made from a removed aggregator's file passed before the `rekey`, and got 401 afterwards. So did one from a new cluster's file.

**What failed on the way.** This was first rejected, since a thief who is still a member can commit any command. That argument left out the usual case, a disk that leaves after its removal.
A tester of the fix found that, with the aggregators' folders moved away, `rekey` left only the signing key to copy. It now writes their files in any case: `TestARekeyLeavesAKeyToCopyForAnAggregatorWhoseFolderWasMoved`.

**Cost.** Tokens are 43 characters longer. A good token's signature is checked once, and a bad one's on each request, within the limits on strangers.
An aggregator's file no longer stands in for a lost `private/token.key`, so that loss needs a `rekey`. Earlier releases cannot read the new key.
