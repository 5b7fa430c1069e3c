# A token could not be revoked once its record was lost

**Found by** reading the code.

**How it showed.** The manual says to keep a copy of `private/`. In a folder rebuilt from that, `revoke-token` said that no such token was issued, and the token went on working.

**Cause.** The command read the token's role from `tokens/`, and needed the authority's key to open the folder.

**Fix.** With no record, it asks, and then revokes the name in both roles. Going ahead unasked was rejected: a mistyped name would be reported as revoked.

**Test.** `TestATokenIsRevokedThoughItsRecordIsLost`.

**Cost.** None.
