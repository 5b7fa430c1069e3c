# Two lost probes opened an incident

A second tester of the clients found it. Blackbox's durations became a numbered series, in which timeouts counted as delays.

The fix and the cost are those of [the second series that learnt its fault](clients-second-series-learns-its-fault.md): numbered series are undone.

Each line then still alerted for one window. A lost probe of the collector's own has no duration, so the exporter's durations took over.
The exporter's `probe_success` was still a standby, so its zeros voided nothing. Now a zero of any series voids the duration of the same instant (`Detector.NoteZero`).

**Test.** `TestAnExportersTimeoutsAreNoDelayBesideTheCollectorsOwnProbes`.
