# A series that found no room left its line healthy

**Found by** a tester, at the system's limits.

| case | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| `limit-relay-hides-fault-past-1024-series` | A line's 1,025th series was down, and it read healthy. 0.7.0 was blind. | The relay refused it, and told no member. | It holds one more than a collector tests, and lists the lines that it has refused a series. | `TestALineIsBlindWhileItsRelayHasNoRoomForIt` |
| `limit-state-past-128-series-reads-healthy` | So did one whose 129th state was down. | Its mark lapsed after two polls, which such a state does not have. | It stays until the state is tested or ignored, or the line is accepted. | `TestAStateWithNoRoomBlindsItsLineUntilThatIsAccepted` |
| `limit-wide-lines-stall-relay` | Forty full lines stalled their relay, and others lost faults. | Each refused sample searched its line for room. | A full line is searched every 10 s. | `TestSeriesWithNoRoomCostOneSearch` |

**Cost.** Members connect again when a line becomes crowded, or ceases to be. A line stays blind for up to an hour after its extra metrics are dropped, until the relay lets their series go.

**What is left.** A restart forgets the refusals of a relay that is full as a whole, until they come again.
