# A slow or faulty provider ended sessions

**Found by** a tester of the fix that checks sessions with the provider, on real aggregators and a mock provider. 0.5.0 does not have it.

**How it showed.** People who had lost nothing were signed out:

- after one refresh that took 7 s, at a provider that takes each refresh token once;
- if the provider said `invalid_client` or `temporarily_unavailable`, and then `invalid_request` to the second way of sending the secret. With a wrong secret nobody can sign in again;
- at the first check, if the refreshed ID token and userinfo had only `sub`.

**Cause.** A refresh had only a sign-in's 5 s, so its new token was dropped. Only the last error code counted. A missing name counted as a lost role.

**Fix.** A refresh gets 30 s, on connections of its own. Requests still wait 4 s at most. `invalid_request` is a verdict only if every way gets it. An answer with no name says nothing.

**Tests.** `TestASessionOutlastsARefreshThatIsSlowerThanASignInMayBe`, `TestOnlyAVerdictOnItsHolderEndsASession`, `TestASessionGoesOnIfARefreshSaysNothingOfItsHolder`.

**Cost.** A session runs to its expiry, with warnings in the log, if a provider refuses one way and says only `invalid_request` of a dropped token in the other.
A new token that never arrives still ends its session: `TestLimitASessionEndsIfItsNewRefreshTokenIsLost`.
