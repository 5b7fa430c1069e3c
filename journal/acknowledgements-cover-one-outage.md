# An acknowledgement covers one outage

## The problem

Four cases showed a large outage that paged nobody. In each, an acknowledged incident gained lines that it had had before, or its place went dark.
Each rule that hid them had been added to save a needless page: learnt nights, a pause that grew with each relapse, and a mark for flapping.

## The rule

The tracker names the window in which an incident's latest outage began: the latest since which ten lines have failed and are down together.
It follows from the lines' onsets, which were already stored. The log ends an acknowledgement that is older. Nothing is counted up, so an election changes nothing.

## Options

| option | result |
| --- | --- |
| Count every line that joins after the acknowledgement | Not tried: one line that flaps ten times would page. |
| Page again for any steady alerts that return after 3 minutes | Tried. One weak fault on slow polls paged 13 times in 26 polls, and 10 more in the next 20. |
| Drop the mark for flapping | Tried. A storm that returns on slow polls paged again in 16 of 16 draws, though its page still fired. The mark now needs ten lines, and has no say over acknowledgements. |
| Count weak alerts only after a full recovery, or on 90% of a port | Tried. It missed an outage in 1 of 120 random stories, where the fault took 12 of a port's 48 lines. |
| The same, on 90% of what the incident has had of the port | Chosen. It missed none in 150 stories. |
| Have an operator confirm each nightly habit | Not tried: a silence already says that. Habits are deleted. |

## What is left

Weak alerts that return to part of a port, while the rest of an acknowledged incident is down, end no acknowledgement. A weak fault on slow polls gives the same alerts.
A pause of under a minute is no repair: the lines never leave their incident.

## Cost

A business park pages each night, and a flapping place for each outage, until they are silenced.

Tracking is no slower. `BenchmarkStorm` was timed alternately on an idle machine, with these medians of three:

| a storm on 2 million lines | before | after |
| --- | --- | --- |
| Its first window | 249 ms | 260 ms |
| The same, with lines in no order | 613 ms | 503 ms |
| Each later window | 13 ms | 12 ms |

Each new median is within the old runs' range.

The two simulated days of `lab/incidents` page as often as before: 52 and 51 times. Nobody acknowledges in those.
