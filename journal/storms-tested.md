# Storms and the new wire format, tested

A second person tested [the wire format](one-wire-format.md), [a storm's bytes](storm-bytes.md) and [the rules for far-off gauges and moved delays](spells-that-hide-a-fault.md).

## On real processes

Three aggregators watched 300,000 lines in windows of 3 s. Every third window had a varied storm on a scattered 70% of the lines, and a tenth of the committees were late. A Python script decoded both compact forms and recomputed the three kinds of digest, from docs/api.md and openapi.yaml alone.

| trial | result |
| --- | --- |
| Five windows that 66aeeab5 decided, two of them storms, read after the upgrade | Sets, records, summaries and lists of lines kept their bytes. Four late lists were open at the upgrade, and ended with the right digests. |
| That release's fleet, scorer and `verify` against the new aggregators | Sets were graded, and all 12,420 clear faults were found. |
| Its `alerts` on a graded window | It printed the same alerts as the new one. |
| 16 windows with off lines, six of them graded | The JSON set, both compact forms, the record and all digests agreed. All 28,984 clear faults were found, with 74,670 late alerts. |
| The leader killed as soon as a graded set could be read, four times | Twice the next replica had no label yet. The set kept its bytes each time. |
| All killed at once, and then a backup restored on empty disks | Ten answers for each of the 16 windows kept their bytes, and `verify` passed. |
| A cluster's first graded storm | Its 180,000 lines joined an incident in that window. |
| `demo` with graded storms, two mergers, 5,000 new lines and two leaders killed | All 30,561 clear faults were found, and 60 copies agreed. |

## What was wrong

**A far-off gauge read healthy between slow polls.** At polls of a minute it was blind for 15 minutes, and then had its first suspect p-value. Between polls a verdict counts only as far as the one before it, which was the excused one. So the line read healthy for five windows. It is now blind in those.

    audit/scoreboard/compare COMMIT --quick --seed 77431 --liars none --polls 10s,1m,5m '^dsl|^light-step|^delay'

One row of 30 changed. For a delay's step at polls of a minute, the time that reads healthy fell from 0.67% to 0.58%. No false incident, miss or median delay changed.

**Two of the audit's mutants had lost their bite,** each through a later change that was right by itself.

- `off-is-blind` passed the audit. A line may now be blind if those without data could have made it a weak alert, and an off line has no data. That excuse no longer covers a line that a majority promptly called off.
- `waits-for-backlog` patched a condition that had moved to the shelving of long outages. It patches the overdue windows again, and is caught.

**The manual left out two limits.** Both are now stated.

- A grown gauge's suspect p-value ends its blindness, though it alerts only beside other faults. At polls of a minute, that lasted up to 17 minutes before the alert.
- A delay's fault passes for repaired if its new path is so much shorter that the line is no slower than the others. It did so before the new rule too.

A sweep of 72 moves had faults of 45 to 200 ms that stayed or were repaired. Before the rule, five repaired lines alerted, and none does now. Seven whose fault stayed are blind where they had alerted. No faulty line became healthy.

## The changed tests

- Fixtures went from `Strong` to `Strong+1`. They need two bytes a p-value to fill a budget, and have them again, so they are as strict.
- The moved delay "at mixed distances" wanted an alert on the very samples of a repaired line. Blind is the only answer that is right in both.
- The two tests of learnt spells have more gauges than the known issues had, and allow at most one healthy window.
