# Each line of a cut cable had its own ticket

**Found.** In a trial of labels: six lines of one cable, in six nodes, opened six incidents.

**Cause.** Labels only described incidents, which were grouped by place.

**Fix.** Three or more young scattered faults share a ticket if they have a label that chance would not give them. That is judged by the bound that places use, with the label's share taken from about 512 other lines. Tickets that they already had are merged into it.

An ordinary incident of the enclosing region was the other option, and was not built. Once it paged, it would take every other fault there for 5 minutes. And customers of one kind who switch off together would page. So this ticket never pages, and any place can take its lines from it.

**Tests.** `TestTheLinesOfACutCableShareOneTicket`, `TestEachCutCableHasOneTicketWheneverItsLinesShow`, `TestACablesTicketHidesNoOutage` and `TestModemsThatAreSwitchedOffShareNoTicketByChance`.

**Cost.** A window with a new scattered fault reads the labels of at most 512 faulty lines, and of a sample for each label that three of them have. The more unrelated lines are down, the more a cable needs to stand out.
