# A session outlived its holder's group

**Found by** a reviewer, in what the manual admitted.

**How it showed.** Eleven hours after the provider had dropped a person, their session still worked.

**Cause.** Aggregators kept no refresh token, so they never asked again.

**Fix.** The session keeps one, sealed with its own token, so the log and the backups still hold no secret. A request that comes 5 minutes after the last check waits for another.
The log picks one aggregator to ask, since many providers end a refresh token that is used twice. The others hold that session's requests meanwhile.
Only the provider's own word ends a session. An outage, a wrong client secret or a lost majority does not.

| option | why not |
| --- | --- |
| The leader checks all sessions by itself | It would need refresh tokens that any backup can read. |
| Keep the access token, and ask userinfo | It expires long before the session does. |
| Always ask for `offline_access` | A provider that refuses this client the scope would fail every sign-in after the upgrade. So it is tried first. |

**Tests.** `TestASessionEndsWhenTheProviderDropsItsHolder`, `TestASessionEndsWithItsHoldersRole`, `TestASessionOutlastsOutagesAndUsesEachRefreshTokenOnce`. Those use mockoidc. `TestARealProviderEndsTheSessionOfSomebodyWhoLeftTheGroup` uses zitadel's provider.

**Cost.** Two commands every 5 minutes for each session in use. A provider that hangs holds that session's requests for 4 s each time.
A person signs in again if the provider has ended their idle session, or if an aggregator dies between a refresh and its commit.
