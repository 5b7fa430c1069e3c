# Two sources of causes overwrote each other

**Found by** a tester, as `edge-two-causes-hide-outage` and `edge-session-timeout-pages-power-cut`.

**How it showed.** With Huawei's last-down cause and RADIUS's, a node whose uplink had failed was off for good. And a real power cut paged when its sessions timed out.

**Cause.** A line kept only the newest sample of all its causes. So 13, 2, 13 looked like a change to power, and `Lost-Carrier` replaced a standing dying gasp.

**Fix.** Each series has a word of its own. The equipment's outweighs a session's, and none counts while the modem shows life. See [the design](../off-needs-proof.md).

**Test.** `TestNoPowerCutAlertsAndNoRealCutReadsOffOrHealthyWithAnyPollsSourcesAndRestarts`.

**Cost.** A session's loss of signal waits for the equipment's next poll before it pages.
