# Lost gasps whose alerts came late paged

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A node loses its power, and a tenth of its modems their gasps. If those alerts come late for over a minute, the node pages for a fault.

    go test -v -run OneStory ./audit/pages -story 'lag 10; power n0 3 0'

**Cause,** from reading. Only `Step` gives lost gasps to a power cut, and only lines that alert in the set. `placeLate` has them wait while their node is going off, which ends after a minute.

**Fix.** A power cut takes lost gasps from late alerts too. Such a line counts as down since the first of them.

**Test.** `TestAPowerCutExplainsOnlyWhatFitsItWheneverTheAlertsCome`.
