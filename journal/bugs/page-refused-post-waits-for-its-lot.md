# In a crowd, a page whose post got one 400 waited for its lot's turn

**Found by** a tester (`page-refused-post-waits-for-its-lot`). It came with [the lots](../a-storms-way-to-its-pages.md), and was never released.

**How it showed.** Among 8,000 alerts, a proxy refused a new page's first post with 400. It rang up to 74 s later.

**Cause.** Alertmanager answers 400 if one alert of a batch is invalid, and takes the rest. So the batch counted as sent, and a round no longer sends everything.

**Fix.** Refused alerts go again in the next round, after new ones.

**Test.** `TestAPageWhosePostIsRefusedInACrowdIsSentAgainAtOnce`.

**Cost.** After ten refusals in a row an alert still waits for its lot. Otherwise a few invalid alerts would keep whole waves in every round.
