# Many silences held up pages and reports, and old ones took the memory

Cases: `scale-label-silences-hold-pages`, `scale-old-silences-exhaust-memory`, `scale-list-silences-stall-reports`. A tester found them on 0.7.0, at 2 million lines, and by reading the lead on `firstFor`.

**How it showed.** With 1,000 silences by label no cut paged in 200 s. After 400 lists of 10,000 lines had expired, 40 readers took a voter to 2.3 GiB. After 1,500 lists, a report took over 200 s.

**Cause.** Everything was done for each silence: a pass over the inventory, a try for each line, and a decoding of every stored row at each request and each commit.

**Fix.** See [the design](../many-silences.md).

- `state.silenceBook` holds the silences that can still matter, and only the times of the rest.
- `incident.SilenceIndex` finds a line's first silence by its place, labels and lists. The tracker, the readers and `/v1/network` all use it.
- A report starts from each list, reads each label's name once, yields between silences, and ends with its caller.

**Tests.** `TestAnIndexOfSilencesAgreesWithTryingEach`, `TestTheSilencesInMemoryAreThoseOnDisk` and `TestReportsCountSilencesByListAndLabelAsSilencesOfEachLine` are seeded. `TestNobodyReadsASilenceThatIsLongOver`.

**Cost.** A voter reads the table of silences once as it starts, and keeps 48 bytes for each that is over.
The silences that are not over may list 20 million lines together, and a further list is refused. No format changed.
