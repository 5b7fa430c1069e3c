# In a crowd, a page that rang between two of Alertmanager's silences never ended

**Found by** a tester (`page-stale-list-loses-end-under-silence`). It came with [the lots](../a-storms-way-to-its-pages.md), and was never released.

**How it showed.** Among 8,000 alerts, 50 pages opened under a silence, rang for 20 s, and were repaired under another. 29 stayed open at the pager.

**Cause.** Only a list shows that an alert has rung, and each lot was listed every 45 s. An alert that seems never to have rung is ended under its silence.

**Fix.** A lot with such alerts is listed every 15 s, after any news. To take them all for heard would ring every page of a silenced storm once it was over.

**Test.** `TestACrowdsPagesThatRangBetweenTwoOfAlertmanagersSilencesEnd`.

**Cost.** A storm that is silenced in Alertmanager from its start is listed whole, as before the lots. Among 100,000 alerts that takes longer than 15 s, so the gap is wider there.
