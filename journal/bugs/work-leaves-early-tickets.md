# Lines that work left down got their tickets before `ticket_after`

**Found by** a tester, by hand (H21).

**How it showed.** Under `ticket_after: 5m`, two lines stayed down after a silence, and got tickets after 3.5 minutes.

**Cause.** Only lines with no incident were held. These came from the work's incident.

**Fix.** A single line's incident stays muted until the line has been down for `ticket_after`. It counts towards pages meanwhile.

**Test.** `TestLinesThatWorkLeavesDownGetTheirTicketsAfterTicketAfter`.

**Still open.** Their `history` does not mention the silence, though `report` counts that time as silenced.
