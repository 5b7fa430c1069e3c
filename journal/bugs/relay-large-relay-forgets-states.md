# A relay dropped live states, and kept dead series until no member could read it

This covers relay-large-relay-forgets-states, scale-relay-forgets-day-old-states, relay-changing-label-evicts-state, relay-old-series-blind-committee and scale-relay-members-refuse-many-series.

**Found by** testers.

**How it showed.** Past a million series, or 1,024 of a line, standing faults stopped alerting and lines were blind for good. Past about 250,000 series of one committee, all its lines were.

**Cause.** The relay dropped series by the dates of their samples, and otherwise never. A member ended any connection that defined too many.

**Fix.** [Only dead series go](../relay-holds-what-is-alive.md). With no room, the sample is refused. A member takes about a million series, and past that blinds only the lines with more than their share.
The parsers keep the series that are still sent, where they used to start afresh at 64 MiB.

**Tests.** `TestAYearOfChurnCostsNoStateAndLittleRoom`, `TestAStateStaysHoweverFullTheRelayIs`, `TestALineThatIsFullOfSessionsStillTakesAState`, `TestALineWithTooManySeriesCostsNoOther` and `TestSeriesThatAreStillSentOutlastThoseThatAreNot`.

**Cost.** The journal has one more kind of record. The limits are higher, so a relay or a collector that is sent that much takes more memory. A collector that takes over half a core now leaves 15% of its heap for garbage, and not 4%.
At 340,000 series that took its first 45 s after a restart from 40 to 50 s of processor time down to 19 and 29, and its peak from about 425 MiB to 360 and 476.

These are nanoseconds a sample, run in turn on busy cores. The noise is larger than any difference.

| benchmark | before | after |
| --- | --- | --- |
| The relay's `BenchmarkTake` | 70, 95, 82 | 98, 96, 69 |
| A member's `BenchmarkIntake` | 39, 36, 33 | 27, 32, 36 |

The year of churn has five lines. It has not been run with 100,000.
