# A long backlog stopped followers of late alerts

**Found by** the tester of the bound of 8,640 windows, which caused it.

**How it showed.** With 8,000 open lists, `quorvet alerts --follow --late` ended with "404 Not Found". With 4,000 it went on.

**Cause.** The refusal for a missed window named every open list, in 88 KB. Clients read 64 KiB of a refusal.

**Fix.** It names at most 4,096 in a row, which include the one that was asked for. A higher limit in the client would not have helped programs that were built with 0.5.0.

**Test.** `TestAFollowerPassesTheLongestBacklog`.

**Cost.** Two more requests a second from a follower. Beyond 4,096, a follower of 0.5.0 may get an earlier list's alerts only when that ends.
