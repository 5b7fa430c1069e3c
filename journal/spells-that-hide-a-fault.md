# Delays that passed for healthy, and one that alerted after its repair

## Learnt spells

**Problem.** Many young lines spike, or rise together in their warm-up, where nothing can alert. The test learns that as noise. A later fault of like size then read healthy for 3 polls in a delay, for 15 in an unnamed gauge, and for over five minutes after rises of a minute.

Signals already learn nothing from such falls. A delay cannot do the same: full queues really give these samples, and a test that never learnt them would alert at every download.

**The rule.** Learnt spells may delay an alert, but do not show health. A gauge that is twice its tolerance off for two samples in a row and 10 s, and beyond a busy spell, is blind until it alerts. Its baseline learns nothing meanwhile, or its own noise would grow until it covered the fault.

    audit/scoreboard/compare 83d2bcfd --quick --seed 88123 --liars none --polls 10s,1m,5m,15m '^dsl|^cable|^light-(step|dec)|^delay|^probe-delay|^ping'

| blind if the p-value is | the young spikes | median delay of a step among downloads, at polls of 10 s |
| --- | --- | --- |
| Never (before) | 3 and 15 polls healthy | 18 s |
| Over 1e-4 | 3 and 9 | not run |
| Short of an alert | 1 and 1 | 75 s |
| **Over 1e-4, or short of an alert in a series' first 360 windows** | 1 and 1 | 18 s |

P-values from 1e-4 to 1e-7 mostly alert in a large network, so a grown series keeps them. The chosen rule left false incidents and missed faults as they were, and made one more healthy line in a million blind (631 to 632). At polls of 15 minutes, a step's time that reads healthy fell from 26% to 21%, and its alert came 2 minutes later on the median. No row of a signal changed.

## A delay that is repaired as it moves

**Problem.** A line's delay had a fault of 45 ms, and its new collectors measure it 105 ms over its anchor. Their healthy lines are up to 150 ms over theirs. The collector guessed that the fault was still there, and alerted until the line was accepted.

The same samples come from a fault that stayed, so either verdict is wrong in one world. The guess now only serves to recognise a repair: the line is blind at that level, and healthy once it falls by the fault's size. Its incident stays open, as for any blind line. This replaces the narrower exception for lines that all share the fault's size.

**A first try** never alerted on the guess. That lost the alert of a new member whose committee still finds the fault, so the guess may alert while the cluster does. The scoreboard has no moves, and cannot weigh this.

## A test that this outdated

`TestSuccessorsThatOnlyProbeWaitForTheirPollers` wanted a falling margin to read healthy until it alerts, within three windows. In about one run of ten it is now blind for two of them, and just as often with no move at all.
With this rule off, that showed in none of 37 runs, which makes it the likely cause and no more. The test keeps its deadline, and still refuses a line that is blind from the start. A second reader chose the pattern.
