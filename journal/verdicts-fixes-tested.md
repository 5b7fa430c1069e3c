# The last fixes of verdicts, tested on real processes

Clusters of three aggregators and three collectors were fed about 90 stories of traffic, lights, delays and errors.
They went through crashes, lost disks, the replacement of every collector, an undone tolerance and an upgrade from 0.5.0, beside the build from before the fixes.
`quorvet detect` compared both builds on populations of 100 lines.

| Find | From the fixes | State |
| --- | --- | --- |
| [A download blinds a 32-bit counter](bugs/download-blinds-a-wrapping-counter.md) | yes | fixed |
| [Flapping signals deafen other lines](bugs/flapping-signals-deafen-other-lines.md) | yes | fixed |
| [An upgrade darkens a guessed light](bugs/upgrade-darkens-a-guessed-light.md) | no, but one missed it | fixed |
| [A stopped light is forgotten in a move](bugs/stopped-light-forgotten-in-a-move.md) | no | open |
| [A dark light is repaired in a restart](bugs/dark-light-repaired-in-a-restart.md) | no | open |

## Changed tests

The five tests that replaced known issues are stricter than those were. The four narrowed known issues each show a wrong verdict that the README lists. There is no new limit.
`TestAFallOfACounterThatWrapsQuicklyIsNotHealthy` had been loosened for all 20 seeds, though one needed it. The other 19 must again be healthy after their repair.

## Leads

- A tolerated rise in delay was still lost in a move when 4 of 18 lines had it. With 4 of 76 it was found. Each ran once.
- A surge or 60 polls of a light under 0.5.0 do not count after the upgrade, so those fixes begin afresh.
