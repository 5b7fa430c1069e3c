# A restart behind a relay made an accepted dead port alert again

A tester found `core5-restart-revives-accepted-port`. A port died and was accepted, and its collectors restarted within a minute. It alerted for one window, and its page opened again for good.

The relay gave its last minute again, and polls that may have been missed are tested by themselves. Those from before the fault made the link one that had worked. Those since the acceptance had left no mark of trouble, so they seemed new, and alerted.

An acceptance of a dead link now closes its past to such polls. So a poll from before it that really was missed is not tested either. No format changed.
`TestARestartBehindARelayUndoesNoRecentAcceptance` fails without that.
