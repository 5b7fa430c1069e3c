# A list or a repeated put took an address from a newer lease

**Found by** a tester, as `conn5-apply-displaces-newer-lease`. 0.7.0 has it too.

**How it showed.** A file gave the dead L10 its old address. While the file was on its way, a lease gave that address to L20. L20 was displaced, its modem answered for L10, and L10's ticket ended.

**Cause.** An older edit yields to newer ones line by line. Its other addresses are claimed at the revision of its commit, which is later than theirs.

**Fix.** The leader refuses such an edit with 409, just before its one command or as its steps begin (`admin/newer_leases.go`). Two dated leases are left to their dates. No command has changed.

**Rejected.** Claiming at an earlier revision is exact, but needs a new kind of logged edit. Leaving the address out would confirm a put that was not made, and a feed that only restates a dead line's record would then lose a true lease unseen.

**Test.** `TestAnOlderEditTakesNoAddressFromANewerLease`, on 120 seeds, `TestARepeatOfADatedLeaseIsLeftToItsDate` and `TestEveryLeaseOfTheLatestAmendmentsIsFound`.

**Cost.** A stale file with undated addresses can be refused again and again beside a busy feed. A newer edit that only restated the address can cause a refusal too.
A repeat or a list that changes an address, after a newer edit has set one, searches the pages that were retargeted since. At 2 million lines on a busy machine that took 5 to 8 ms, or 0.2 s where it could not rule out any page. First tries of puts pay nothing.

**Left, by reading.** A lease that is confirmed between that search and the commit of a single command can still be displaced.
