# Liars stalled the cluster with hand-over frames

**Found by** the stress tester. A tenth of the collectors sent valid 32 KiB hand-overs full of `1e-320`. Windows took up to 31 s, and half of the clear faults were lost.

**Cause.** A frame was charged 0.1 ms for its bytes, and then decoded for up to 90 ms outside any budget. Reasons, and the store's reads for a question, were unpriced too.

**Fix.** `ingest/kinds.go` lists every kind of frame, and any other is refused. JSON frames wait for a background budget of 20% of the cores.
Each is charged the most that its length can cost before it is decoded, and settled at the time that it took. The collector that has used least goes first.
The link reads on meanwhile, so reports do not wait behind up to eight such frames.

**Rejected.** The reports' budget and account: an honest hand-over would then put that collector's next report behind the liars.

**Tests.** `TestEveryKindOfFrameIsPaidForBeforeItIsDecoded`, `TestBackgroundWorkKeepsToItsShareAndServesLightUsersFirst`.
In one run of the case, windows took 45 to 64 ms, on 24% of the cores, with no election, and none of 761 clear faults was lost.

**Cost.** Hand-overs and reasons get at most 20% of the cores, and one that waits 10 s is dropped. Liars can now take 60% in all.
Liars could still [delay honest hand-overs](liars-delay-handovers.md).
