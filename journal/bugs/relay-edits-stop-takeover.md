# Each connection to a relay changed verdicts

This covers relay-edits-stop-takeover, relay-edits-drop-deltas, relay-reconnect-revives-silent-lines, relay-second-poller-loses-states and relay-replays-renamed-state.

**Found by** testers.

**How it showed.** After an unrelated edit, a standby did not take over, a poll's deltas were lost, a dead poller's lines read healthy, states of two pollers were unknown, or a repaired line alerted for good.

**Cause.** Each connection made new series, which lost what the test keeps with them. It then forgot all states, and delivered the relay's as news.

**Fix.** [The series outlast the connections](../relay-holds-what-is-alive.md), and held values only confirm what the test has. A relay's totals go on across its restart.
A state that has been replaced stays so through further changes of labels, and through a repeated write.

**Test.** `TestOneMemberBehindARelayGivesTheDirectVerdicts`.

**Cost.** A member keeps 16 more bytes for each series. The stream has two more kinds of frame, which only new members ask for.
