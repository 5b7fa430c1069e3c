# Sessions of one person, at a provider that keeps one refresh token

**Problem.** Dex keeps one refresh token for each person and client. So a second sign-in, such as the CLI beside the console, ended the first session at its next check.
Its source also shows that a removed person's refresh gets 500, the same as when its directory is down. That counted as an outage, so the session lasted. Neither was tried on a real Dex: the tests use a mock that answers so.

| for the second sign-in | why not |
| --- | --- |
| Let the first session last, unchecked | Somebody who is about to be removed signs in twice, and uses only the first. |
| Keep one grant for each person, which any aggregator can read | The log and the backups would hold refresh tokens in the clear. |
| **The new session lends its seal to the earlier ones** | Chosen. Each session has a public key that comes from its token. The earlier session then runs the later one's check. No command changed. |

Only `invalid_request`, Dex's answer for a token that it does not have, falls back on the later session. `invalid_grant` is how others say that an administrator has ended a session, and a later sign-in must not undo that.

For the 500, ending the session at once would sign every engineer out when the directory is down, which is when they are needed. So it ends at the second failure in a row, if that aggregator's provider has served somebody in between.
Its holder can then sign in again, unless removed. With nobody else signed in, the two cases send the same answers, and the session lasts until it expires.

OpenID Connect has a provider ignore `offline_access` without `prompt=consent`, so that is now sent with it. Entra ID is left out, since it needs none, and that prompt can turn away people who may not consent. That is from memory of its manual, and was not tried.
