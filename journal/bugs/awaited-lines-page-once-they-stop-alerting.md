# Lines that awaited their cause paged once they were not alerting

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A port loses its power, and its pings stop. The cluster goes out before the state is polled, and the port pages as a fault when it returns. A dip of the power that is over before the poll pages too, if any line of the port stays down: `power n0/p0 0 3; wait 1; repair n0/p0; cut n0/p0/0`.

    go test -v -run OneStory ./audit/pages -story 'power n0/p0 0 3; wait 1; outage 33 1'

**Cause,** from reading. `awaitCauses` holds only the lines that alert in the newest window, while `place` takes any that alerted in the last six.

The first story had another cause. A leader that was over 32 windows behind asked no questions, so the last window before a long outage had no causes.

**Fix.** A line that waited at its last alert goes on waiting until it alerts again or goes blind, and a new leader asks about those alerts. A backlog is asked about too, until it has spent 3 s on answers.

**Test.** `TestAPowerCutExplainsOnlyWhatFitsItWheneverTheAlertsCome`.
