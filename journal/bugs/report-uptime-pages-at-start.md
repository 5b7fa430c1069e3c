# New lines that sent an uptime paged as blind

**Found by** a tester: the case `report-uptime-pages-at-start`.

**How it showed.** Healthy new lines were blind at their third and fourth polls, and their node paged.

**Cause.** A series in its warm-up has the p-value 0, which means none. The rule that withholds a possible total's first steps took that for a suspect one.

**Fix.** Only a series that was tested can withhold its verdict for that reason. It costs nothing: any other metric in its warm-up leaves its line to the rest.

**Test.** `TestAnUptimeBlindsNoNewLine` fails without it. The case and its control pass.
