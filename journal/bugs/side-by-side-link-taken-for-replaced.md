# A dead link passed for replaced by one that had run beside it

A tester found `tf-edit-makes-dead-link-healthy`, `tf-restart-makes-dead-link-healthy` and `tf-replaced-state-down-reads-healthy`.
The first two came from [the rule of the polls](read-back-dead-link-passes-for-replaced.md), and were in no release. The random test has only one link on a line, so it could not find them.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Behind a relay, any edit made a line with a dead link read healthy for good. | The relay asked that the old polls had ended, but not that the new ones began afterwards. Members now took its word. | Nothing may have had the new labels before the old polls ended. A replaced state stays while it may show that. | `TestADeadLinkIsNotReplacedByOneThatRanBesideIt` |
| So did a restart of the collectors. | A saved series showed that the old polls had ended. That they had overlapped the new ones was only in memory. | A saved series is no proof by itself. | `TestARestartTakesNoDeadLinkForReplacedByOneThatRanBesideIt` |
| A link whose counters had moved to another was sent as down, and read healthy. | The next review replaced it again. | A state that was sent over 5 s after its sibling's last is not replaced. | `TestALinkWhoseCountersHaveMovedAlertsWhenItIsSentAsDown` |

**Cost.** An old modem's last word that comes over 5 s after the new one's first now alerts at a collector that watched the change too. A restart in the midst of a rename can leave the old state unreplaced.
If the sibling is sent again after such a link has gone down, the link passes for replaced once more.
