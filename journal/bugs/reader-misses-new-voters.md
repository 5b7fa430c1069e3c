# A follower stopped once its first voters had gone

Found by the second test of mergers, with real processes.

**How it showed.** `quorvet alerts --follow` printed nothing more after three voters had been replaced, though its folder had the new ones.

**Cause.** A client's addresses were fixed.

**Fix.** Answers name the replicas, and a follower that gets no answer goes on with those. They are not used sooner, since a reader behind a tunnel cannot reach them. Reading `cluster.json` again would have helped only the command line, and only once somebody had copied it.

**Test.** `TestAFollowerOutlivesTheVotersThatItWasGiven`.

**Cost.** One header on each answer.
