# Sign-on and pages, tested from outside

## Sign-on

Three aggregators stood behind one name and a TCP balancer. The provider was node-oidc-provider 9.17, and people used Chromium and `quorvet login`.

These held:

- Forty people signed in at once. Each role opened the routes that the manual gives it, and no others. Their changes were in the record under their names.
- A link to an incident and a half-written note outlived a sign-in. A name with markup and a formula stayed text.
- Sessions outlived the provider, and its new keys were taken. A restore ended sessions, and kept a revoked name barred.
- An aggregator that missed a session's end, and restarted alone, gave it only the status. It refused that too once the others were back.
- A search of logs, data folders and a backup's bytes found no session's token, code or client secret.
- Of 28 ways to save or spoil the file, 23 were read. Three lacked a value, and two were not YAML.

| what was wrong | now | test |
| --- | --- | --- |
| After a sign-out, other tabs stayed signed in, and the provider let the next person in as the last one. Somebody who was refused could not try another account. | Tabs tell each other, and the next sign-in has `prompt=login`. To sign out at the provider would end the person's other applications too. | `TestSigningOnInTheConsole` |
| A revocation missed a name with other capitals. | They do not matter, as when ending sessions. | `TestANameIsRevokedWhateverItsCapitals` |
| Pages led to the leader's address, with neither sign-on nor the operator's certificate. | They lead to a listed console, or to `--console-url`. A certificate alone does not give the port. Pages for the cluster's own trouble keep the address of an aggregator that is up. | `TestRealAlertmanagersThroughFailoversAndAnOutage` |
| A paused aggregator held a sign-in for 10.4 s. | A read goes first. Six sign-ins took 0.3 to 0.6 s. | `TestSigningInAndOutLookPastAFrozenReplica` |

`TestEachCredentialOpensOnlyItsOwnDoors` was not loosened. A public POST must give exactly 400, and the table in `roles_test.go` names every public route.

## Pages

Three aggregators, three collectors and a real Alertmanager watched 1,280 lines for 75 windows of 10 s. The leader was killed as a node died, and again as incidents ended.
A line, nodes, a port that grew, acknowledgements, growth after one, a fault that outlasted its silence, repairs and a relapse gave the manual's tickets and pages. Two pages were wrong.

**A dead node paged as its region.** Its first alerts were too weak to open an incident, so they counted as spread thinly. One older faulty line then made the region sure.
That page stands for whatever else fails in the region for 5 minutes, and a silence for the node did not end it. A port was widened to its node in the same way.
Now a dense place counts as the largest piece, sure or not. The same story then paged for the node, one window later.

[The race](incidents-slow-deaths.md#the-race) ran on the unused seed 9143. Without `--weak`, its output was the same. With it:

| of 1,319 outages | before | now |
| --- | --- | --- |
| Missed | 2 | 1 |
| Pages | 2,720 | 2,713 |
| Paged 1 to 3 windows later, but within the 40 s that weak faults take | | 19 |

That change could lose a page. With 14 faulty lines spread over a region of 256, three weak alerts in one port counted against the spread, and the region never paged.
A dense place that is not sure now counts neither way (`TestABurstOfWeakAlertsInOnePlaceDoesNotHideARegionsThinFault`).
In the race with `--weak` on the unused seed 9277, each of 1,368 outages paged in the same window as without this correction, or was missed by both (7). Both sent 2,550 pages.

**A node that was repaired 40 s before its silence ended paged,** since its incident was still open.
A first draft held it back whenever the latest window showed its lines well. That would hold a flapping fault, miss a window that no leader looked at, and wait for good if windows stopped.

Now it is held for six windows at most, and only while every window since the silence's last shows all its lines well.
It pages at the silence's end if a line has come and gone in 32 windows, or if its place has an open incident of the other kind, for which its page may stand. An overdue window ends the hold too.
A fault that first returns after the silence looks like a repair until then, and pages with its first alert.
`TestOnlyWorkThatIsSeenFinishedOutlastsItsSilenceWithoutAPage` has these stories, and the known issue's.

The audit wanted every open incident that no silence covers to fire within 45 s. Those 45 s now start up to three windows after a lift, but only while the record shows that none of the incident's lines has alerted or been blind since.
