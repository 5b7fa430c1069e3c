# Dead lines on the subnet blinded healthy ones

Found by a tester of reported problems.

**How it showed.** Healthy lines behind a router were blind in half of the windows.

**Cause.** That of [the full socket](specs-ping-send-buffer.md).

**Fix.** The same.

**Test.** `TestDeadNeighboursKeepNoProbeFromBeingSent` (integration).

**Cost.** See there.
