# The fixes to credentials, tested

Somebody who had not written them ran them as separate processes, on a busy machine.

| tried | result |
| --- | --- |
| A mock provider that rotates refresh tokens, gives none, gives long ones, or answers 503 | Sessions went on. Three aggregators at once made one refresh. |
| It drops a person, or their group | All three refused the next request. |
| It is slow, refuses the client, or leaves out the name | [Sessions ended](bugs/provider-trouble-ends-sessions.md). Fixed. |
| A check is due, and there is no majority | One request waits 1.5 s, and is served. |
| A search of logs, data folders and a backup, as they are stored | No refresh token, session token or client secret. |
| A new token's first use with no majority | About 2 s more, once. Its one event comes afterwards. |
| Joins, renewals and used tokens, with a voter silent or removed | The same outcomes as before the fixes. After a removal, a dead address can cost 3 s more. |
| 200 commands, 25 at once | None failed, and they took as long as before. With two voters silent, each takes about 1 s more. |

Reading also found [an address that was not asked about removals](bugs/spaced-address-not-asked-about-removals.md).
The limit of 5,000 connections, the events of edits and keys, and the defences against thieves were only read.

## Answers after a revocation

A flood on 3,000 connections sometimes seemed to get 200 for seconds after its token was revoked. That was the flooding script, which read its sockets late.
It was run ten times with the kernel's time of arrival for each answer. Six runs read a 200 between 1.7 and 4.7 s after `revoke-token` had returned. In all ten, the last 200 had arrived before then.

## Changed tests

- Each known issue that became a plain test keeps its story, and asserts the right answer.
- `TestAnUnprovedRemovalHoldsBackNoProofOfARenewal`, the console's provider and the uplink's rig changed only their setup.
- The proofs of `TestLimitARemovalThatOnlyOneKeyHasSignedIsNotBelieved` and `TestLimitASessionWithNoRefreshTokenLastsUntilItExpires` hold.
- That of `TestLimitAReaderThatReachesOnlyARemovedAggregatorTrustsIt` holds as long as a lone survivor must serve after an outage of any length.
