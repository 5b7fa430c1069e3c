# Missed windows

## The problem

Sets were decided in order, a missed set waited for its reports, and collectors sent their oldest first. So live windows queued behind missed ones, and the leader had to guess when to stop waiting.

| in 0.4.0, after three of five voters were down for 200 s | measured |
| --- | --- |
| A storm on 700,000 lines, five aggregators on one core | It never caught up: 33 windows behind after 6 minutes. |
| A storm on 500,000 lines | 1,105 MiB, where the manual allows 457. Held to that, aggregators restarted in a loop and lost clear faults. |
| Liars that took turns to send one report | They held every set for minutes. |

Two more waits could end too early and lose clear faults: a lull on slow links, and a lone collector in a storm.

## The design

An overdue window is committed at once with no set. Its reports are pulled in turns, and its faults become late alerts. [Architecture](../internal/aggregator/window/doc.go) has the states, and [Statistics](../internal/model/fdr/doc.go) the proof of the late ranking.

Gone are the sums of uptime over outages, the shares of an allowance on both sides of a link, and four of the leader's reasons to wait: `behindReturn`, `awaitsReturn`, `awaitsRoom` and `awaitsBacklog`.

## The choices

**When a list gives up.**

| option | outcome |
| --- | --- |
| Always at the horizon | Not built. A dead committee would hold every weak fault, and `decided`, for 15 minutes. So would a power cut of all collectors. |
| A minute after the committee's last new report | Built first. It loses a clear fault that hangs on one collector which is away for longer. |
| At the horizon while the committee lives. After a minute if it is silent, or its collectors say that they have no report. | Chosen. A committee that stays silent for over a minute after the outage still loses its backlog. Its live windows are lost meanwhile in any case. |

**The order of lists.** Letting every list end in any order would have reordered ordinary ones too, and changed the digest of an empty list after it was read. So only missed lists leave the order. An empty list takes its digest from the last list that kept its turn.

**Collectors of 0.4.0.** They send a report once on a link, unless it is refused, and then send all from that one on. So the aggregator drops quietly what does not fit, and sends the refusal when it wants the report.
They also stop about 30 storm windows after `decided`. A live list that lacks such a collector is therefore missed too. Sending each one a `decided` of its own was not built: it would drop reports that a new leader needs.

**Weak candidates.** A weak storm leaves 16 MB of them for each open list. Beyond a budget the leader drops them, and pulls them again before it ranks. Committing them to the log was not built.

**The first sets.** They wait 2.2 s for every collector's next attempt, and then for four fifths of the reports. Once most have reported, no live window waits over 3 s. An earlier window that is still waiting is then deferred before its deadline.

## Measured

Five aggregators and the simulated fleet shared seven cores of a busy virtual machine. A tenth of the collectors lied, and in the last two rows 2% never reported.

| run | result |
| --- | --- |
| 700,000 lines, aggregators on one core, storm, 200 s down | Live again after 19 s. No clear fault lost. |
| 500,000 lines, the same with a limit of 457 MiB | Live again after 10 s, at 374 MiB. None killed, none lost. |
| Real collectors of 0.4.0, 70 storm windows of 1 s missed | Caught up after 3 s, or after 80 s beside a dead committee. None lost. |
| 2,000,000 lines, storm, 200 s down, two runs | The backlog was gone after 67 and 66 s, with none lost. The first window after most had linked took 4.0 and 6.3 s, and the next 0.7 and 1.3 s. Memory peaked at 746 MiB, and after one more change at 684. |
| 2,000,000 lines, all five stopped and started, three times | None deferred. The worst set took 8.4 s. |

The targets at full size were 3 s and 629 MiB, and both were missed. The fleet's handshakes filled the cores for 35 s. Of the memory, 70 to 100 MB are TLS buffers, which keep the size of a storm's report. Smaller records might cure that.

The aim of a third of the window's timers was missed too: 25 named durations became 22. The rest belong to the live path, for failed owners and split reports. The package grew from 2,500 lines to 3,000.

## Wrong guesses

- That a fixed budget would be enough. The first run still took 465 MiB. The garbage's headroom was a share of the heap, set twice a window, so a heap that was growing could double. It is now set after each collection, under a limit.
- That a tally could outlive its leader's reign. At full size a leader was elected again, kept alerts that it would not commit, and so blocked every turn. No small test had a batch that large.
- That any report which the leader had not seen was news. A dead committee's last member sent one in each window, so no list gave up, and collectors of 0.4.0 never caught up.
- That a batch of commands fails if any is refused. Only the last one's refusal is heard.
- That weak faults after a short outage were lost to slow collectors. Their reports were in, at another aggregator, and nobody fetched them.
- That a spare link could go without the live reports, to save its buffer. Three tests of failover rely on them.

## Tests that went or changed

| test | what holds its promise now |
| --- | --- |
| `TestTheWaitOfABacklogAddsUpOverOutages` | `TestAMajorityThatComesAndGoesCommitsItsBacklog`. A list with a doubt now stays open while the majority comes and goes. |
| `TestLiarsThatTrickleHoldABacklogOnlyBesideADeadSiteAndNotForLong` | `TestLiarsThatTrickleHoldNoSet`, with 11 s in place of 110 |
| `TestALoneSeatThatKeepsGainingHoldsNoListInAStorm` | `TestALoneCollectorThatIsCatchingUpInAStormIsWaitedFor`. It may hold the list, and holds no set. |
| `TestAnOutageGivesOneCutoffHoweverManyElectionsFollow` | `TestOverdueWindowsAreDeferredAtOnceHoweverManyElectionsFollow` |
| `TestALongBacklogIsGatheredWhileItsFirstWindowWaits` | `TestALongBacklogIsPulledWhileItsFirstListIsOpen` |
| `TestRequestedReportsWaitForRoom` | `TestABacklogIsSentOnlyWhenItIsPulledAndMeetsNoRateLimit`, and `TestABacklogStaysWithinItsBudget` |
| `TestABacklogThatIsSentAgainOnEachLinkDelaysNoNewReport` | `TestABacklogDelaysNoNewReportOnANewLink`, and `TestACollectorThatAnswersNoPullsIsRefusedOnlyWhenItsReportIsWanted` |
| `TestOnlyASlowRunOfOverdueReportsIsGaining` | Nothing: no set waits for a collector that is gaining. |

Four tests ask less than they did:

- `TestLiarsHoldNoBacklog` allows 2.5 s in place of 0.5.
- `TestALiarThatKeepsGainingHoldsOnlyALateListAndNotForGood` allows the horizon in place of 5 minutes.
- `TestABacklogWaitsWhileCollectorsAreStillReturning` wants only the clear faults of windows that close during a slow return. It now wants those windows published.
- `TestLaterWindowsLeaveRoomForTheOldest` wants room for one window. The others get theirs in their turns.

[An independent test](missed-windows-tested.md) found more.
