# Spare links shut other collectors out

**Found by** the stress tester. Under a low limit of open files, the first half of a fleet kept three links each, and the second half got none.

**Cause.** A first link and a spare had the same claim to room.

**Fix.** In a full aggregator, a first link closes one that began as a spare. A collector that thereby loses its last link comes back as a first link.

**Test.** `TestAFirstLinkTakesTheRoomOfASpare`. In the case, all collectors are heard, and no line is blind.

**Cost.** None while there is room. `status` still has no warning that files are short.
