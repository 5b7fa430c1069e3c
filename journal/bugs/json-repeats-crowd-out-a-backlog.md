# Repeats of a storm's JSON reports kept out the new ones

**Found by** the developer of the windows, from a lead.

**How it showed.** A program did as the manual says: at each close it sent every report that it did not know to be final. After an outage in a storm, 29 of 66 windows lost their clear faults, among them all the new ones.

**Cause.** Each round began with reports that were held or final already. Those were charged as large requests, of which four are allowed in a window, so the round never got further.
A refusal for want of room also closed the connection, which used up the limit on connections.

**Fix.** A repeat counts as small if its window is past its deadline and not final. Each window may also come too late once, in order, as on a link. A refusal for want of room keeps the connection.

**Test.** `TestAStormsBacklogInJSONLosesNoFault`, after an outage and with stalled disks. On real processes, an outage of 420 s lost 8 of 45 windows before, and none now.

**On the way.** Excusing every repeat during a backlog let the newest report be parsed 64 times a window, which an older test forbids.

**What is left.** A program that posts all its missed windows at once breaks the limit of one large request at a time, and can lose some. The manual now says to send them in turn.

**Cost.** During a backlog a liar can have 64 large reports parsed in a window, where it had four. The limit on processor time still holds.
