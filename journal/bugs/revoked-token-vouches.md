# A revoked token could vouch (K28)

**Found by** the project's own audit.

**How it showed.** An aggregator that was down during a revocation took a `vouch` from that token, before a peer had offered it `revoked.json`.

**Cause.** `vouch` must work without a leader, so it passed no barrier.

**Fix.** Before a vouch, the aggregator swaps `revoked.json` with the members, and checks the token again. A confirmed revocation is in most voters' files, and a vouch needs most voters, so one of them brings it.

**Test.** `TestATokenThatWasRevokedUnheardCannotVouch`.

**Cost.** A vouch takes up to 2 s longer if a member hangs.
