# A backlog ended while its last collector was sending

**Found by** the tester of the record. It is open.

**How it shows.** The first missed window waited 24 s for the last collector. Up to 18 of the next 20 then lost a clear fault that needed its reports, and their lists said that they were complete.

**Cause.** A window behind one that waits ends its gathering at every step, and the next step takes that back. Once the first is complete nothing does, so the rest are proposed with no last call.

**Test.** `TestKnownIssueABacklogEndsWhileItsLastCollectorIsSending`.
