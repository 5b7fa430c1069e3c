# A refused removal kept its mark

**Found by** reading the code.

**How it showed.** The mark does nothing while the aggregator is a member, and a later removal replaces it. But a restore with other members would have had the leader revoke that aggregator, in the name of a refused request.

**Cause.** The mark is committed before the removal is tried, so that an interrupted one still revokes.

**Fix.** A restore drops the marks of those that are members. Dropping one at the refusal was rejected: an earlier attempt may still succeed, and would then leave no revocation.

**Test.** `TestARestoreForgetsARemovalThatWasRefused`.

**Cost.** None.
