# Probed lines that were cut again paged nobody

**Found by** a tester of paging, with a real Alertmanager.

**How it showed.** An acknowledged incident went from 40 lines to 100 in silence.

**Cause.** A line was judged only in the window in which it rejoined, and lost probes alert weakly at first.

**Fix.** Lines that have joined are judged in every window, until they count.

**Test.** `TestEveryOutagePagesWhateverWasAcknowledgedAndEveryAcknowledgementEndsThePage`.

**Cost.** None.
