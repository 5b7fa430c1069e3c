# A link with no counters was taken for replaced, and read healthy when it died

A tester found `vf-second-link-taken-for-replaced` and `vf-old-modems-late-word-read-back`. The first came from [an earlier fix](feed-old-gasp-hides-cut.md), and was in no release.

**How they showed.** Two links were sent as up 1 ms apart, and only the second had counters. The first then died unseen. And if an old modem's last word came a second after the new one's first, new collectors called the line off, or alerted for good.

**Cause.** Any state counted as replaced if a sibling began after its last sample, by however little, and only the sibling's labels were polled. A steady state's last sample is its first.

**Fix.** That is a guess, so it is kept for what a collector cannot have watched:

- The state has only been read back, and no sibling has begun since.
- It is not up. One that is up does no harm.
- The sibling began over 5 s after it did, and at most 5 s before its last sample. Relays ask this too.

If the labels suggest a replacement, the times do not, and the two states disagree, the line is blind. A state that was guessed to be replaced alerts if it is sent as down again.

**Tests.** `TestALinkWithNoCountersIsNotTakenForReplacedByOneThatHasThem`, `TestASecondLinkThatBeginsDuringAFaultDoesNotEndIt`, `TestADeadLinkThatSeemedReplacedAlertsOnceItIsSentAgain`, `TestAReplacedModemsLastWordMayFollowTheNewOnesFirst`.

**Cost.** A dead link that is read back still passes for replaced, if it has no counters and its line's second link began with its failure or later. Its samples are those of a replaced modem. An old modem's word that is over 5 s late is still read back as the present.
