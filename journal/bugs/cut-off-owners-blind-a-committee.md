# Owners that were cut off blinded their committee

**Found by** the developer of the windows, as [what was left of K37](k37-needlessly-blind.md).

**How it showed.** With seven aggregators, a committee's three owners were cut off from the others at a close. Its lines were blind in that set, so its weak faults were lost.

**Cause.** The owners acknowledged the reports, so the collectors stayed until they were sent away 3 s later. A set waits only 2.75 s.

**Fix.** An acknowledgement goes a second after its report, and by then an owner knows from the quick heartbeats. It holds it back while it is out of touch with both the leader and most voters.
The collectors then do what they do for frozen owners. A heartbeat says at once that its receiver is not heard, which covers a cut in one direction. A collector no longer takes a request for a sign that its links work, since such owners ask too.

**Test.** `TestASetHasACommitteeWhoseOwnersAreCutOffAtTheClose` cuts five committees' owners in three ways. All 15 sets had blind lines after 2.8 s, and now none has after 1.7 s.
On real processes over loopback, two such sets came after 1.57 s. They had taken 1.97 and 2.79 s, just in time not to be blind.

**On the way.** Sending the collectors away sooner would refuse reports in an outage too short to renew the cutoff, and would drop every link.

**JSON reporters.** Their report is answered at once, before its owner can know. Its repeat now gets 503 while the owner is out of touch, which changes nothing, since the report is held.
A program that repeats within 2 s then does what a link does (`TestAJSONReportThatIsRepeatedLeavesOwnersThatAreCutOff`). One that does not was [cured later](../window-waits.md#a-json-committee-whose-owners-are-all-cut-off).

Two ways to cure that were weighed, and not built:

- Hold the first answer for 0.3 s, until the owner knows. A program that posts for several collectors in turn would then miss every calm set with all but the first.
- Hold it only until the leader's first heartbeat. That still takes half of the 80 ms that a set waits, and misses a cut in one direction or one just after that heartbeat.

**Cost.** When most voters are away for over a second, collectors of the others dial further at 1.5 s, where they did at 3 s.
