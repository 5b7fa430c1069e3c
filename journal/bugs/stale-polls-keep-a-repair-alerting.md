# Repaired traffic never recovered if every fourth or fifth poll was stale

Found by the developer of the lines, while following [another lead](idle-traffic-stops-unseen.md).

**How it showed.** Such a counter stopped, alerted, and was repaired. On real processes the line was then blind in each stale poll, for good.
In a unit test with a longer window it alerted in each, and was blind in between. So it was in ce223ae.

**Cause.** A stale poll's rate of 0 is the fault's own level. Each one renewed the probation, or counted as a relapse, before five good polls had come in a row.

**Fix.** After a good poll, a first poll with no rise counts neither way, if over 15% of the counter's healthy polls were outside its bound. A second in a row is a relapse, as before.

**Test.** `TestStalePollsDoNotKeepRepairedTrafficAlerting` and `TestTrafficThatKeepsStoppingIsNotTakenForStalePolls`.

| what failed on the way | why |
| --- | --- |
| Excusing such a poll on any counter with a known beat | A steady counter that came back in only every other poll learnt that as a beat, and read healthy. |
| Excusing it only after three rises | It left counters with three stale polls in ten. |
| Going by the baseline's share of zeros | An heir is not told of that. |

**Cost.** The count of bad polls still needs time to fall: such a line took up to about 70 windows to read healthy.
