# Single sign-on

**Problem.** Forty engineers each had a token to be handed, renewed and revoked, apart from the directory that already knows who is on call. Browsers warned of the console's certificate.

## What a sign-in yields

The first guess was one of today's expiring tokens. But an aggregator holds only the public half of the token key, on purpose.

| option | why or why not |
| --- | --- |
| Give aggregators the signing key | A stolen folder would make operators' tokens again. To sign out would need a revocation, which is for good. |
| Each aggregator signs with its TLS key | Nothing to commit, but sessions would end with a renewal or a removal, and signing out still needs a list in the log. |
| The provider's ID token is the bearer | It lasts minutes to an hour, and checking it needs the provider's keys. An outage would end every session. |
| **A random token whose digest is in the log** | Chosen. Any replica checks it, ending it is a deletion, and a backup holds no secret. |

It has an expiring token's layout, and passes the same checks: roles, expiry, revoked names, streams, and [the lease in a partition](tokens-in-a-partition.md). The costs:

- Signing in needs a majority.
- A replica that does not know a session passes a barrier before it says 401. If it cannot, it says 503, so that the console keeps the session.
- Revocations are copied to files, so that a restore undoes none. Ended sessions are not: a restore ends them all. `vouch`, and the status after 10 minutes with no majority, rely on those files. So they take no session.
- A code works once, so the aggregator repeats the command through an election. The guard against late attempts refuses one that arrives after any session has ended.
  At first sign-ins also overtook each other, so that only one passed in each round trip. The figures below are from then.
- A person keeps 32 sessions at most, and expired ones go when the next is opened.

At first there were no refresh tokens, since they are secrets to store. That let [a session outlive its holder's group](bugs/session-outlives-group.md).
A sign-in is a line in the aggregator's own log and no event, since forty a day would bury the changes.

## Strangers

An aggregator remembers nothing of a sign-in under way. The caller keeps the PKCE verifier, and the state and nonce are digests of its challenge. A cookie sealed by the aggregators would have needed a shared key.
A body is 16 KiB at most, 16 requests go to the provider at once, and one failure a minute is logged. A test counts no command for any refusal.

Three real aggregators and zitadel's provider, on loopback, on a busy machine, one run:

| | |
| --- | --- |
| 9,788 made-up beginnings, codes and sessions in 45 s | Goroutines 189 before, 187 after. The heap stayed between 7.8 and 10.7 MB. The aggregator's own log grew by 990 bytes. |
| 40 people finish at once | All signed in, in 0.48 s |
| The leader is killed just before the code is sent, 3 times | 16 to 24 ms |
| It is paused, 4 times | 0.3 s twice. Twice 10.0 s, which is the client's timeout for one aggregator. |

A stranger can still have made-up codes passed on to the provider, within the listener's limit on requests.
mockoidc repeats a wrong client secret in its error. Since strangers see refusals, only the provider's error code is passed on.

## The command line

| option | why or why not |
| --- | --- |
| A redirect to a port on loopback | It does not work over ssh, so a second way would be needed anyway. |
| The device grant | It must be switched on at the provider, and has no nonce. One click on an attacker's link approves the attacker. |
| The console approves a waiting terminal | The same click, and aggregators would hold strangers' requests. |
| **The console's own flow, and the code is pasted** | Chosen. One registration and one path of checks. The code is useless without the terminal's verifier. |

If the browser cannot reach the console, the failed page's address has the same code. Not tried: terminals that cut a pasted line at 1,024 bytes, with a provider whose codes are longer.

## How providers send groups

This is from documentation and other projects' reports. None of the four was to be had, so mockoidc sends their shapes in a test.

| provider | what it does | so |
| --- | --- | --- |
| [Dex](https://dexidp.io/docs/configuration/custom-scopes-claims-clients/) | Sends `groups` only for the scope `groups` | That scope is asked for if discovery lists it. |
| [Okta](https://github.com/okta/okta-developer-docs/pull/1968) | May leave groups out of the code flow's ID token | Userinfo is asked for what is missing, and must have the same subject. |
| [Entra ID](https://learn.microsoft.com/en-us/security/zero-trust/develop/configure-tokens-group-claims-app-roles) | Sends object IDs, or none for somebody in too many groups | The refusal says so. `groups_claim: roles` avoids it. |
| [Keycloak](https://www.keycloak.org/docs-api/latest/javadocs/org/keycloak/protocol/oidc/mappers/GroupMembershipMapper.html) | A mapper sends names or full paths | They are compared exactly, since `/x/admins` is not `/admins`. A claim may be nested. |

## The console's certificate

One port serves everybody. By its hello, a browser cannot be told from curl, Prometheus or a collector that reports in JSON, and those trust only `ca.pem`. So the first idea, to choose by ALPN alone, would have cut them off.
A second port would be one more thing to open. So the host name decides: one in the cluster's certificate keeps that, and a certificate with no other name is refused at the start.
Links between consoles still use the aggregators' addresses, and so the cluster's certificate.
