# The console hid off lines and degraded places

**Found by** a tester of 0.7.0, in a browser (H24 to H27).

**How it showed.** An off line's evidence had only its one dissenter, and its history a black band. Off lines stood under "Alerts and blind lines", and could not be exported. "0 degraded" stood above two degraded ports. A degraded port was all zeros under Network, where a phone showed no off lines, and a port's graph was always of a day.

**Cause.** Off lines and places came after those views were written.

**Fix.** The views know both. The count of lines that lack verdicts no longer shares the word "degraded" with places. A port's graph can show the last hour. An incident's evidence says that it may be of an escalation.

**Tests.** `TestLinesThatAreOffAreShownAsSuchEverywhere` and `TestADegradedPortsTicketAndItsRowShowItsGraph`, in Chromium.

**Cost.** An open Network page reads each window's list of places.

**Left.** An incident can show two sizes for a port whose lines have moved. Huawei's light is shown in its raw units (H22).
