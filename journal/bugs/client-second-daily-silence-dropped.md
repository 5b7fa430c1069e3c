# A daily silence was not made if the same words had made one for another time of day

Case: `client-second-daily-silence-dropped`. A tester found it on 0.7.0.

**How it showed.** The second `quorvet silence --every day` exited with 0 and printed the first silence, which was pending. The node paged.

**Cause.** A request that states no start has no time in its identity, and is a repeat until the earlier silence is over. One that recurs never is.

**Fix.** `Store.Repeated` takes such a request for a repeat only near the start of a turn: from a twentieth of its length before, until that long or a minute after, and never by over five minutes.
Any other gets an identity of its own, from the id of the newest silence with the same words. Two attempts that are under way at once work out the same one, so the log still makes it once. The command's meaning is unchanged.

**Test.** `TestADailySilenceIsARepeatOnlyAtItsTimeOfDay`.

**Cost.** A request without a key that is sent again later than that makes a second silence.
