# A fleet that was slow to return lost its backlog

**Found by** the lead, at full size on five saturated cores.

**How it showed.** Every line was faulty, and three of five voters were down for 200 s. Most clear faults of the backlog were lost, and their lines named blind.
It repeats with 500,000 lines and 3,000 collectors after 120 s, if everything has two cores from the restart on. Twelve sets then had about two fifths of their alerts.

**Cause.** A missed window waited 10 s. By then a third of the collectors had sent it, and the rest were queued for handshakes. [The wait for gaining collectors](slow-backlog-is-cut-off.md) knows only of those that have a link and send steadily.
Also, the leader waited only 2 s for the answer of a holder that had a whole backlog to merge.

**Fix.** The last call names the middle of the wait so far. Each holder answers with the seats whose reports came before and after it, so a new leader needs no history.

- A missed window goes on waiting if over an eighth of its reports were missing halfway. Liars are too few for that.
- It stops once the latter half of the wait has brought under 1% of its reports for every 10 s waited. A tenth that trickle can meet that for 100 s, and a whole fleet for 1,000 s.
- Later sets wait behind it, since collectors send their oldest reports first.
- A holder that sends heartbeats has 10 s to answer.

Only windows that had begun when the outage ended, and are past their deadline, wait like this. So collectors that are always late start no chain of waits.
A report that was kept out for want of room counts as early. Otherwise each batch of a long backlog would double the wait.

**Tests.** `TestABacklogWaitsWhileCollectorsAreStillReturning` and `TestABacklogWaitsForAHolderThatIsSlowToMergeIt`. `TestLiarsThatTrickleHoldABacklogOnlyBesideADeadSiteAndNotForLong` guards the other side.
On real processes, the case above had all 500,000 alerts in each of 39 sets. Full size was not run again.

**On the way.** Judged on the first three answers, the eighth seemed to be missing when it was not, and liars alone could hold a backlog. A leader that was elected again took its old answers for the end of the return.
In one run the simulated fleet shared the two cores, fell 150 s behind, and had made no reports for 15 windows after the outage. Those were blind.

**What is left.** The wait needs reports as evidence. It does not cover a fleet of which under 1% is back within 10 s, or a last eighth that has no link by then. A window that can still be on time keeps its cutoff.

**Cost.** If a collector is dead, a slow backlog takes up to twice as long as the fleet takes to send it, and pages wait with it. The case above caught up after about 150 s, where the old build took 30 s to lose it.
A request and an answer have new optional fields, and each held report has a time.
