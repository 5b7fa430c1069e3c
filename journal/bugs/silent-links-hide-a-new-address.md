# A moved line alerts if its collectors' links have just gone silent

Open. Found by a tester, with real probing collectors. 0.5.0 has it too.

**How it showed.** Ten lines moved 12.5 s before a close, and their addresses were put 4.1 s later. Just before the put, a firewall began to drop all packets on the collectors' first two links. The collectors heard 11 s late, and eight or nine healthy lines alerted for up to two windows.
The same happens if all links are cut for 10 s, and with 120 or 300 lines. Nothing alerts if only the first link is cut, or if the lines move 7 s before the close.

**Cause.** Only links in use are told of an address at once. A collector learns that they are silent when its next report gets no answer. It then sends that report on the spare link, or TCP delivers it when the cut ends.

**What was weighed.** Neither was built.

- Telling spare links too would add half to the frames of every edit, which needs a run at full size. It does not help if all links are cut.
- Holding a report with a new silence until a fresh Status would delay clear faults by a second.

**Test.** `TestKnownIssueASpareLinkIsLateWithANewAddress` shows the spare link's part. The cut of all links has no test.
