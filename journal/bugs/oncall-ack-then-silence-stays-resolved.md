# An acknowledged outage stayed "resolved" after a silence

**Found by** the tester of on-call work.

**How it showed.** After `ack` and `silence`, the pager got "resolved". The silence ran out with the node still dead, and no page came.

**Cause.** Nothing recorded that an incident had been silenced, so its acknowledgement stood and suppressed the revived alert.

**Fix.** The leader commits `Mute` when silences begin to hold an incident back, before it tells Alertmanager, and again when they cease to. The second ends an acknowledgement, which [pages](client-ended-ack-pages-nobody.md). The audit allows that withdrawal only if it names a silence that was made.

**Tests.** `TestAnAcknowledgedOutageThatOutlastsASilencePagesAgain`, and the seeded `TestLinesPageIfAndOnlyIfTheyAreNotAllSilenced`.

**Considered.** Working it out from the silences alone. That fails when the incident's lines change, since its earlier lines are not kept.

**Cost.** A new command, and one commit before a page that follows a silence.
