# A repeated write replaced a newer state at the relay

This is relay-repeated-write-replaces-state.

**Found by** a tester.

**How it showed.** A link went down, up and down, and the first write was repeated. At the next edit its line turned blind.

**Cause.** The relay held the last sample of each value to arrive.

**Fix.** It never gives up the newest by its own time. A repeat changes nothing, and any other backdated value still raises doubt. One that was malformed or far in the future goes with the next sample.

**Tests.** `TestTheNewestSampleIsHeldWhateverComesAfterIt` and `TestOneMemberBehindARelayGivesTheDirectVerdicts`.

**Cost.** See [the cost of a sample](relay-large-relay-forgets-states.md).
