# A fault in a line's second series was missed, and the line went blind if the first stopped (K39)

Found by the project's own notes, and by the testers of the collector and of the clients.

**How it showed.** With `snr{way=up}` and `snr{way=down}`, only the one that came first was tested. A fall in the other read as healthy.

**Cause.** A line had one baseline for each metric.

**Fix.** A series that runs beside another, and measures something else, gets its own baseline (`siblings.go`, in the collector and in `detect`).
An earlier fix numbered such series, and [was undone](clients-second-series-learns-its-fault.md). Each of its bugs has an answer:

| with numbers | now |
| --- | --- |
| An heir paired baselines by level, and a changed label started a warm-up. | A series is known by the labels that set it apart. If those change, it takes over a sibling that has stopped. |
| A series that differed because of a fault warmed up on it. | One that used to read like another starts from a copy of that one's baseline. A label such as `way` gives it its own at once. |
| A failing standby became a series, and its first answer dropped the line's baselines. | A poller's labels set no series apart, and only the first sibling wakes a line. |
| They took the places of other metrics. | They have 64 of their own. |

**Test.** `TestAFaultInASecondSeriesAlerts`, `TestALineKeepsItsVerdictsIfItsFirstSeriesStopsAndAnUnlikeOneGoesOn`, and `siblings_test.go`.

**On the way.** A third link that went down read like an unused one, and passed for its standby. So on a line with siblings, a series that matches none is a rival whatever its values.
An unused link once copied the state of a twin that had just come up, and alerted. So a copy has worked only if its own values did.

**Cost.** Each further series takes the memory and time of a metric. Speed was not measured.
A standby whose label is not known for a poller's is tested once it differs, so its failure alerts.

Like series under an unknown label were [mended later](clients-probe-displaced-by-other-job.md), and so was [a standby that had disagreed](clients-contested-metric-dropped.md), in part.
