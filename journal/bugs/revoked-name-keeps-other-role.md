# A revoked name kept its tokens of other roles

**Found by** a model that tested the operator's tools.

**How it showed.** With two copies of the cluster's folder, one name got an operator's token and a reader's. `revoke-token` ended only the reader's.

**Cause.** Revocations were looked up by role and name, and only a file in the folder kept a name to one role.

**Fix.** A token is refused if its name is revoked in any token's role. The rule is in the look-up, so it covers what earlier releases revoked. A new command that revokes all four roles would not have.

**Test.** `TestRevokingANameEndsItsTokensOfEveryRole`.

**Cost.** Four look-ups for a token, where there was one. A collector still takes one.
