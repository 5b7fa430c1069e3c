# A silence for a port with no node covers that port of every node

**Found by** the tester of pages, as a lead. The developer of pages showed it on real processes, with a silence for the place that the console offers.

**How it shows.** The lines of `r0/p1` have no node. Its incident is silenced by its place. Port `r0/olt2/p1` then dies, is marked as silenced, and pages nobody.

**Cause.** A level that an incident's place leaves out means "none". In a silence it means "any".

**Open.** No fix was tried. A silence has no way to say "no node", so a fix needs a new field in the API, in the log's command and in the stored silence.

**Test.** `TestKnownIssueThePlaceOfAPortWithNoNodeCoversThatPortOfEveryNode`.
