# A large edit deposed the leader, and made collectors drop their links

Found by [the third test at full size](../size-third-test.md), once [applying the edit](large-put-defers-windows.md) was quick.

**How it showed.** With 12,000 collectors, a put of 2,000,000 addresses was followed by half a minute with no report, and by an election.

**Causes.** Each link built its own frame of 4,200 addresses before it could send a Status. And the edit's guard, which names every line, was one log entry of 21 MB.

**Fix.** A committee's links share one frame, and frames are built in turn. The guard goes into the pieces with its command.

**Tests.** `TestACommitteesLinksShareTheFactsOfALargeEdit` (16 bytes allocated for each one sent, before), `TestALargeEditsGuardGoesInPiecesToo`.

**What is left.** With shared frames, the same put just before a storm still deferred three windows. Links timed out, and two minutes later sets took 5 to 10 s, with voters at up to 1,260 MiB.
Every link still carries 190 KB, which is 1.3 GB from each voter. The simulated fleet parsed all that on the voters' cores, which a real one would not.
Having collectors fetch instead would send a third of that, but their limit on fetches could then delay a busy feed's addresses. It was not tried. [A later fix](statuses-wait-for-large-facts.md) kept the links up.

**Cost.** Frames stay in memory for 5 s.
