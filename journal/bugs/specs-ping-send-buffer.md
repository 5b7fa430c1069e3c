# Dead neighbours filled the prober's socket

Found by the tester of the connectors' specifications.

**How it showed.** Hundreds of dead lines on the collector's own link were blind, and paged late.

**Cause.** The kernel holds an echo for three seconds while it asks for a neighbour, and silently caps the send buffer. Once that was full, no probe left.

**Fix.** The pinger opens another socket when all are full, up to 256.

**Test.** `TestDeadNeighboursKeepNoProbeFromBeingSent` (integration).

**Cost.** One more system call in each round for each extra socket. They stay open.
