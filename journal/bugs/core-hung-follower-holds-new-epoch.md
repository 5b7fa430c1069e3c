# A follower with a hung disk held every window of a new epoch

**Found by** a second tester of the core.

**How it showed.** After a change of inventory, every set that needed a last call took 2.2 s, and every late list was incomplete.

**Cause.** The follower had not applied the new epoch, so it could not answer. Its heartbeats went on, so the leader waited for it.

**Fix.** A note names the newest epoch that its sender knows. An aggregator is silent for the windows of a later one. If it has run throughout, it cannot have taken their reports, so lists are complete without it.

**Tests.** `TestAFollowerThatIsAnEpochBehindIsNotWaitedFor`.

**What is left.** Its `/readyz` still says ready.

**Cost.** One number in each note.
