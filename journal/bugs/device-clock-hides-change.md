# A change of state is lost if its device's clock went back

**Found by** the tester of the feeds' fixes, on real processes. 0.5.0 has it too.

**How it shows.** A device restarts with its clock a day behind, and sends its states. Once its clock is set, a link that went down reads healthy, and one that came up goes on alerting. A step of 25 s between two changes does the same.

**Cause.** A state's samples are ordered by their times, so the change passes for one that is superseded.

**Open.** To make the state unknown was considered, and not built. A change that is only delivered out of order looks the same, and its healthy line would be blind until the link next changed. Kafka's offsets could tell most such cases apart. Heartbeats with the present time, or a poller that stamps samples itself, avoid it.

**Test.** `TestKnownIssueAChangeOfStateIsLostIfItsDevicesClockWentBack`.
