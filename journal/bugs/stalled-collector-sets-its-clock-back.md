# A collector that woke from a stall set its clock back

**Found by** the tester of the core.

**How it showed.** After a pause of 12 s a collector's time was 12 s behind, until its next Status. It filed confirmed samples under a window long past, and with one liar a clear fault was missed. That happened in 27 of 48 stalls.

**Cause.** A Status was dated when it was read. One that had waited through the pause looked like a time that was set back.

**Fix.** A step back of over a second needs a second Status that says the same, at least half a second later. The collector asks for one at once. That also covers the first Status of a link that waited behind handshakes.

**Tests.** `TestStatusesThatWaitedSetNoClockBack`, `TestATimeThatIsSetBackIsFollowedAfterOneMoreStatus`. The tester's script then missed none of 24.

**On the way.** Dropping a Status that is read after its deadline is not enough: with short windows one is often on its way while no deadline is set.

**Cost.** A time that really is set back is followed a second later.
