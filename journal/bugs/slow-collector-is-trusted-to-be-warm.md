# A collector that was slow with its first warm-up report got its seat

**Found by** the developer of the windows, from a lead in [an earlier entry](late-reports-seat-an-unfed-heir.md).

**How it showed.** In a simulated cluster, an heir kept its links but closed no window. It replaced a working member.

**Cause.** A program that reports in JSON sends no warm-up reports, and must be trusted. Any collector that had sent none within four windows and 5 s was taken for one.

**Fix.** Quorvet's own collector says in the first ping of each link that it sends them. It is then waited for, however slow it is.

**Test.** `TestACollectorThatIsSlowWithItsFirstWarmupReportGetsNoSeat`.

**Cost.** One byte on each new link. Older aggregators ignore it, and older collectors are treated as before.
