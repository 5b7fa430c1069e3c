# Late alerts of lines that had been off did not page

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A port is cut during a power cut, and its alerts come late when the power returns. If they keep coming late, it pages after 5 minutes and not at once. If the fault is over by then, it never does.

    go test -v -run OneStory ./audit/pages -story 'power n0/p0 0 0; wait 10; cut n0/p0; late 1; repair n0/p0; wait 1; repair n0/p0'

**Cause,** from reading. The power cut still holds the lines. `placeLate` does not run `releasePowered`, and the next window shows them only as undecided.

**Fix.** Late alerts release a power cut's lines as prompt ones do, unless the line has been off since their window.

**Test.** `TestAPowerCutExplainsOnlyWhatFitsItWheneverTheAlertsCome`.
