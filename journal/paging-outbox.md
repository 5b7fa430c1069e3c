# A ticket and a page, from an outbox

**Problem.** An acknowledgement was a silence in Alertmanager, which forgets a silenced alert's last page. So the sender parsed its routing tree, predicted
its flushes, and kept receipts there as silences that matched nothing. Seven known issues were left, and in three a page stayed open for good.
All come from one fact: Alertmanager passes an end on only if it remembers the "firing", and it saves that memory every 15 minutes.

**Options.**

| option | why or why not |
| --- | --- |
| Keep the silences (release 0.4.0) | It loses the race below. |
| Two alerts for an incident, and read nothing back | An acknowledgement is then an ordinary end. But an end after a crash is still dropped. |
| The same, and always fire for a flush before an end | It needs no record, but delays every end. A crash between the end and its flush still loses it. Not built. |
| The same, and take any failed request for a crash | A restart between two requests is unseen. It is the fallback where Alertmanager does not state its start. |
| Two alerts, each kept in the log until a run of Alertmanager that had it firing has outlived its end | Chosen. |
| The outbox, straight to the pager's webhook | It would end the guessing, but leaves Alertmanager's routes and integrations behind. Not built. |

The ticket has `severity="warning"` and the page `severity="critical"`, so the documented route needs no change.

**The race.** `TestARealAlertmanagerMissesNoPageAndLeavesNoneOpen` tells 13 stories to a real Alertmanager with the shipped route and a `group_interval` of 1 s.
`lab/paging/former.sh`, which is last in commit 83d2bcfd, runs the same file against the release's package. Each cell counts the firing pages that the pager's webhook got. An end or a page was given up after a minute.
Three runs on Alertmanager 0.25 and one on 0.35 each left the same stories open.

| story | 0.4.0 | now |
| --- | --- | --- |
| Calm; acknowledged; new leaders; it ends in a clean restart; upgraded while acknowledged | 1 each | 1 each |
| A crash while it is acknowledged | 2 | 2 |
| A clean restart just after the end | 1 | 2 |
| It ends in a crash; the same under a new leader; acknowledged in a crash; upgraded in a crash | never ends | 2 each |
| A crash 0.1 s after the end | never ends | 2 |
| The fault returns after a crash that forgot its end | no page | it pages |

The last row was not a known issue. Alertmanager came back believing that those labels still fired. So no two notices now share their labels.

With real processes and a `group_interval` of 10 s, once each: a gossiping Alertmanager that crashed at an acknowledgement rang once more and resolved. One of a gossiping pair rang nobody.
An upgrade from 0.4.0 with a ticket, a page and an acknowledged page rang nobody, and left nothing open. On 0.35 with a limit of two alerts a name, 0.4.0 paged nobody in 40 s, and this paged at once.

**Wrong guesses.**

- "Read nothing back" did not hold. Alertmanager's start is the only sign of a quick restart. Its list of alerts is the only way to end one that a restore has lost, to see a page dropped at its limit, and to renew alerts safely with no leader.
  Its config and its silences are no longer read, apart from lifting the release's once.
- I expected less code. The package had 1,632 lines, and has about 1,700 with the log's command. What went is the model of Alertmanager's insides.
- The first version took every reachable Alertmanager for a witness when a notice began, and kept a witness that went away. With two that do not gossip, each could leave a page open:
  `TestAnAlertmanagerThatWasCutOffAsAPageBeganIsNoWitness`, `TestAWitnessThatHasEndedAPageCannotEndItsRepeat`. I found both by reading. 3,000 random histories showed neither.
- The fix for that delayed the end by 15 s when an acknowledgement overtook a slow Alertmanager's answer. So the first runs that take a new alert are its witnesses at once.
- I first allowed three firing pages in the last story. It has three or four, since the forgotten first page fires again beside the second.

**Costs.** The pager shows "resolved" at an acknowledgement. A critical incident also opens a ticket, and an acknowledged ticket is still repeated.
A first page waits for one more commit. A restart within a minute of an end rings once more, even a clean one.

**A relay that is late.** A deadline by the leader's clock would refuse every page at a peer whose clock is wrong. So a request carries a reading of the peer's own clock, from its last answer.

**Tests that went,** with the silences and receipts that they tested:

| tests | what holds the promise now |
| --- | --- |
| All of `delayed_resolve_test.go`, `TestACrashIsNoticed...` (two), `TestARestartedAlertmanagerIsToldOfTheEndsThatItMissed`, `TestAnEndIsSentOnceItsSilenceCannotMuteIt` | `ends_test.go`, for each way that a page ends, with and without a new leader, and `TestACrashThatOnlyAnotherURLSeesLeavesNoPageOpen` |
| `superseded_test.go`, `TestARealAlertmanagerResolvesNoPartOfAnEscalatedIncidentBeforeItsEnd` | A ticket no longer ends at an escalation: `TestAnIncidentPagesOnceAsItGrowsAndResolves` |
| `TestAnAcknowledgedOutageOfTheClusterIsSilencedWhileALeaderSaysSo` | `TestAStallAfterAnAcknowledgedOutagePagesAgain` |
| `TestARealAlertmanagerLearnsOfAnEndThatItMissedLongAgo`, `TestARealAlertmanagerThatRemembersItsPageOnlyResolves` | `TestAnEndThatWasMissedIsSentAtOnce`, and the stories |
