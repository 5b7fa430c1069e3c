# At slow polls, a port that died while its node was recovering paged nobody

**Found by** the developer of pages, while measuring [another fix](revived-storm-swallows-port.md). The second cause was a known issue.

**How it showed.** A node failed, and was repaired within a few minutes. A port of 12 to 20 lines then died, and its lines were polled one or two a window. They reopened the node's incident, with no page.

**Cause.** For ten minutes a node's incident takes any lone line, which may have been polled late. It also took lines that had been in it, had recovered and had failed anew.
And in a node of eight ports, three lines of one port passed the test for a draw from all of it.

**Fix.** A storm that is mostly over takes no clear fault of its own lines as a straggler. Lines that are all in one place are not spread, if chance would do that less than once in 50.

**Tests.** `TestAPortThatDiesOnSlowPollsPagesJustAfterItsNodesBriefOutage`, and `TestTheFirstThreeLinesOfADeadPortDoNotPassForItsNodesRelapse`, which was the known issue's.
Of 900 draws with nodes of 128 and 240 lines, at polls 6 to 30 windows apart, 376 paged nobody. Now none does.

**What failed on the way.** With the first half alone, the smallest node stayed `recovering` for longer, and met the second cause more often: 29 missed of 100, where 12 had been.

**Cost.** If such a node fails again whole, at polls 30 windows apart, it pages again a little more often: in 14 of 900 draws, where 8 did.
A single line that fails anew in those minutes gets a warning of its own.
