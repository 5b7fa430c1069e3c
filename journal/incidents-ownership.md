# Who computes incidents, and what is committed

**Problem.** Incidents need stable ids through failovers and upgrades, without slowing the windows and without a write
for every window. Grouping is the code most likely to change between releases.

**Options.** These were weighed by argument; only the third was built.

1. Every replica runs the tracker as it applies a record. There is no extra commit, but the work lands on the path to
   readability (the first window of a 2,000,000-alert storm takes 0.3 s), and two builds in a rolling upgrade would diverge.
2. The leader commits a snapshot of the whole tracker. It holds a trace for some 46,000 lines on an ordinary day, and for
   all of them in a storm.
3. The leader commits only changes. The rest of the tracker is a function of the last 32 published records, and of 1,080 windows' alerts.

**Chosen: 3.** Each `Track` command names the window of the one before, so a stale leader's is refused.
`TestARebuiltTrackerDecidesTheSame` rebuilds the tracker before each of 2,800 random windows and compares the changes.
`TestFailoversChangeNoEvent` does the same through the store with two leaders at once, and with outcomes in doubt.
The price is that nothing may be remembered unless it is in an incident or cheap to read back. That is why blindness
is counted in published windows only: a cut that began during a long outage is still new when the cluster comes back.

**Delivery.** Having every aggregator send, as a pair of Prometheus servers does, lets a replica that is behind fire an
incident that was resolved. So only the leader sends, and keeps no record of what it sent.

**A wrong guess.** I took the leadership's context to be guard enough. The first test with real Alertmanagers froze a
leader for about 5 s, and passed. Frozen for 20 s, past its resend timer, the same test failed at the leader's waking. Two
things can fire then: the old alerts, and the outage watchdog. Each delivery now waits for a read barrier, the watchdog
needs three looks in a row, and the test keeps the long freeze.

**Outage identity.** An outage has no incident id while there is no leader. Its alert therefore carries none, and the
watchdogs' alert and the leader's later one are the same alert: one page.
