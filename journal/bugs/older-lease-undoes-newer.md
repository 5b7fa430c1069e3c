# A line's older lease undid its newer one

**Found by** the tester of the fixes to probing. It came with [`address_since`](leases-had-no-start.md).

**How it showed.** A feed sent some old dated records again. A healthy line went back to its old address, and alerted. A dead one won an address back, and read healthy.

**Cause.** Dates were compared between lines, but not with the line's own.

**Fix.** An address that is dated before the line's present one is ignored, in a put or a whole list. The rest of the record counts.

**Test.** `TestDatedRecordsEndAlikeInAnyOrder`.

**Cost.** To correct a date to an earlier one, empty the address first. That forgets the date, so an old record can also fill an emptied address, though it loses to a later holder.
