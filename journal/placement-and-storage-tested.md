# Regions and storage, tested from outside

The real programs ran in network namespaces, with 500 ms windows. After each change, every member's `/v1/assignment` was compared with the two files.

| what ran | result |
| --- | --- |
| 14 files of collectors, as people type them | Spaces are ignored, and another case is refused. A misspelt `region` passed in silence, and is now named. |
| A cluster of 0.4.0 with 15 collectors and three faults, upgraded and given regions | No line was blind, and the three incidents stayed open. |
| Replacing, enrolling, removing, rotating, evacuating, a new region and widening, each forced and with no collectors running | Every member reached its lines, and every port was on one committee. |
| One new line in every 20 windows, eight times | Each took effect, two at a time. |
| Two lines with one address, across a restart | The displaced line is blind, and is judged again at its new address. |
| Folders and backups of the three releases, on three voters | The compared windows were the same, and `verify` passed. |
| `renew --finish`, and then a restore from before it | The old certificate stayed refused. |
| A flipped bit on one voter | It was repaired. |
| A flipped bit in the largest table of each voter | It hit reserves. No voter was repaired, and none gave a backup. That is a known issue. |

No test failed when Pebble's write-stop threshold was put back to its default, so one was added.

## A change that never ended

After an evacuation, `apply` with a new region and its three collectors never returned. The aggregator spun in the rehearsal, and so could take no other change.
The newcomers were doubtful, so only one could sit. One step closed a committee to find members, and the next formed it again from the same spares.

Now no committee is formed while an open one has a member that does not reach it. A rehearsal also has a bound, in case there is another such cycle.
Of 2,709 random changes with doubts, 39 were endless. After the fix, none of 16,898 was.

**Wrong guess.** That trusting every newcomer in the first random test would only remove noise. It hid this.

## Widening a tight fleet

Random regional fleets were refused 27 of 169 widenings for which `plan` found room. The new seats use up all that a step may change, so a spare that reached the wrong region could not be traded for a member.

| option | result |
| --- | --- |
| Let a widening change more seats | It breaks the bound on a step. Not tried. |
| Fill the new seats over several steps | Committees would differ in size, and the rule has one k. Not tried. |
| Trade first, in steps of their own, and then widen | 0 of 426 refused. Chosen. |

The trades are made only if a rehearsal with no bound fills every seat. A widening of 12,000 collectors takes as long to plan as before, 0.1 to 0.2 s.

The same does not mend a new region, whose lines need a committee in the first step. Every such refusal that the property test found had spares that share hosts.
In 6 of 3,630 changes with no doubts, some committee ended with a less even spread than its quota. In none did that give one region a majority that the quota denied it.

## Cures that did not work

- "Enrol 2 more there" counted for a size that the larger fleet made unsafe, since it has more liars. Of 428 small fleets, 166 were sent back, up to four times. The cure is now rehearsed.
- After any collector has left, a new region's collectors are all doubtful, and "enrol more" never helped. The refusal now says to trust them.

**Wrong guess.** That a line stayed blind after it got a new address. The blind one was its displaced neighbour, which was being retired.
