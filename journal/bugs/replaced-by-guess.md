# Relay and collector guessed differently which state replaces which

[One rule](../one-rule-for-replaced-states.md) fixed the first four rows. Testers found the cases with a name, and `TestARelayChangesNoVerdict` the seeds.

| case | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| The rest of `tl-relay-restart-renamed-dead-link-healthy` | A line with a dead link read healthy after a rename and a restart. | Only memory knew that the links had overlapped. | The evidence is saved. | `TestNoChangeOfLabelsHidesADeadLinkOrOutlastsARepair` |
| A link that dies two polls after a rename | It read healthy once the other link was sent again. | A takeover passed for proof, whatever had run beside it. | An overlap disproves it. | `TestALinkThatDiesJustAfterARenameGoesOnAlerting`, which was a known issue |
| `tf-rollback-blinds-new-collector` | New collectors alerted for good on a repaired line. | A successor had to be born later. | Labels may have several turns. | The first, and `TestAStateIsReplacedOnlyWithProof` |
| `tf-edit-makes-dead-link-healthy`, `tf-restart-makes-dead-link-healthy`, `tf-replaced-state-down-reads-healthy` | [See their entry](side-by-side-link-taken-for-replaced.md) | | Their patches are deleted. | Their own |
| `tf-relay-restart-pages-relabelled-line` | A restart made a repaired line alert for a window. | The relay's queue repeated a "down" that had first passed for an unused port's, and so was not remembered as tested. | A link that inherits its past counts its samples so far as tested. | `TestARestartRepeatsNoFaultThatEndedUnderOtherLabels` |
| Seed 2394 | After a cut from Kafka, a dead line read healthy for a window. | Its last poll was down, but too old to test. That mark lapsed just before an old state was read. | Such a poll objects until the series is polled again, for up to 15 minutes. | That seed |
| Seeds 2239 and 2259 | Behind Kafka a line turned blind a window sooner. | A state with an old stamp counted at its window's start, which made its first gap look long. | It counts when its line is heard. | Those seeds |
| Part of K8, found by reading | A crash brought back the states of a relay that had left the table. | Only the next save had that they were unknown. | The log of states has it first. | `TestACrashBringsBackNoStateOfARelayThatHasLeft` |
| Another part | A line that left just before its relay restarted kept its states there. | The journal does not say that it left. | Any stray from before the start goes when its polls stop. | `TestALineThatLeavesAsItsRelayRestartsLeavesNoState` |

Seed 2369 passed in the two runs that it had, with no fix aimed at it. Its known issue stays.

**Cost.** A relay's journal is `journal-3`, `baselines` is 13, and a subscription's version is 2. A series has 16 more bytes on a collector, and 8 on a relay.
A relay keeps one more stopped series for each replaced state, and any that ran beside that. `TestAStateIsReplacedOnlyIfItsPollsWere` counts it, which somebody else checked.
A line is blind for one window when it gains a port whose first word is down.
