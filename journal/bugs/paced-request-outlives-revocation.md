# A request that awaited its turn outlived a revocation

- **Found by** a test of [each token's pace](token-requests-unlimited.md) on real processes. No release has it.
- **How it showed.** A token that flooded an aggregator still read names and the chain 1.8 s after its revocation was confirmed.
- **Cause.** The token was checked before the wait. Only routes with a barrier or a long poll checked it again.
- **Fix.** It is checked after the wait too.
- **Test.** `TestARevocationEndsRequestsThatAwaitTheirTurn`.
- **Cost.** One more check of a cached token for each request.
