# A device that is renamed to a freed name gets another's baselines

**Found by** a tester, as `conn5-netbox-passed-name-alerts`. 0.7.0 has it too. **It is open.**

**How it showed.** L10 became L10-old, and a pass later L20 became L10. Its light was 5 dB weaker than the first device's, and it got a ticket.

**Cause.** A put of a retired name is that line's return, even if it renames another. The retired line's labels are dropped, but not its baselines and anchors.

**Why it is open.** A fix must make collectors forget a name's baselines and the log its anchors, and still keep them for a device that gets its own name back. That was not attempted on the round's last day. `accept` ends the ticket.

**Test.** `TestKnownIssueALineThatIsRenamedToARetiredNameCountsAsThatLinesReturn` shows the return. `TestKnownIssueANewSubscriberOnARetiredNameIsJudgedByTheLastOnesLevel` shows the alert that follows.
