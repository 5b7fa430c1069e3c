# A cut stayed unpaged while one of two silences lasted

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** Eight lines on each of three ports are cut, two of the ports under silences. The shorter one ends, and 16 lines are uncovered, but nothing pages until the longer does. A cut that is partly silenced never pages if its alerts are late as the silence ends: `lag 120; cut n0/p0-1/8-15; silence n0/p0 60`.

    go test -v -run OneStory ./audit/pages -story 'cut n0/p0-2/0-7; silence n0/p0 60; silence n0/p0-1 12'

**Cause,** from reading. Freed lines are grouped with the others only by `rejoin`, in the one window in which their incident ceases to be silenced, and only if they alert in its set. A muted incident that is freed in part is not taken apart.

**Fix.** [Every window groups the faults that stand](../judge-what-stands.md) and have no page, by their true onsets.

**Test.** `TestStoriesThatOnceFailedPass` plays `cut n0/p0-2/0-7; silence n0/p0 60; silence n0/p0-1 12`. It replaces `TestKnownIssueACutStaysUnpagedWhileOneOfTwoSilencesLasts`.
