# A backlog of a link's other states made it alert for good

Found by the tester of the lines, with real Prometheus.

**How it showed.** A link's state came as a set of series, such as `up` 1 and `down` 0. After a clean restart of the collectors, healthy links alerted for good, and paged.

**Cause.** A series for another state takes over after two samples without one of `up`, since some pollers send only the present state. A backlog that comes series by series has those at once.
It then kept the place, and its 0 read as down.

**Fix.** A 0 must still be alone in a later write, and for 10 s after a start or a silence. And `up` takes its place back as soon as both have come in one poll.
A sample of `up` between two polls of the other does not, so a flapping link under a changing label alerts as before.

**Test.** `TestABacklogOfALinksOtherStatesIsNoOutage` and `TestALinksSeriesForUpTakesItsPlaceBack`.

**What failed on the way.** The tester of the fix showed that a line with a second link read healthy during that wait. It is now blind: `TestALinkThatMayBeDownIsNotHealthyWhileItsBacklogIsAwaited`.

**Cost.** 8 bytes a series. A link that is sent only as `down` 0 is tested up to 10 s later after a start or a silence.
If a poller holds back `up` alone for longer, the link alerts until that comes.
