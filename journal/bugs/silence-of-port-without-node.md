# A silence for a port with no node covered that port of every node

**Found by** the tester of pages, as a lead. The developer of pages showed it on real processes, with a silence for the place that the console offers.

**How it showed.** The lines of `r0/p1` have no node. Its incident is silenced by its place. Port `r0/olt2/p1` then dies, is marked as silenced, and pages nobody.

**Cause.** A level that an incident's place leaves out means "none". In a silence it means "any".

**Fix.** In a silence, `-` stands for a level that a line lacks. An inventory file reads that cell as empty, so it names no place, and no format changes.
The console fills it in for an incident's missing region or node. A level that is left out still stands for any.

**Tests.** `TestASilenceForAPortWithNoNodeSparesThatPortOfANode` and, in a browser, `TestTheSilenceOfferedForAPortWithNoNodeIsForNoOtherPort`. On real processes, `--node -` silenced the one port, and the other paged.

**Cost.** Such a silence stops covering lines that are given a node or region meanwhile, as after a renaming.
