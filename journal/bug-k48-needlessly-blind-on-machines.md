# Lines were needlessly blind in the audit on machines (K48)

**Found by** the project's own audit and notes.

**How it showed.** Six of 834 windows had a needlessly blind line. An earlier run had a committee undecided with 20 of its 21 reports prompt.

**Cause.** Not established, since those runs logged no deliveries. The undecided committee fits [a view of JSON reports](bug-k49-json-view-stands-for-all.md), [a split committee](bug-k37-needlessly-blind.md) and [a deaf leader](bug-core-deaf-leader-drops-weak-faults.md).

**Fix.** Those three are fixed, with their tests. The audit on machines was not run again. The ICMP lines that stayed blind after a power cut are the collector's matter, and were not looked into here.
