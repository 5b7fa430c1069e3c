# The time that a collector guesses in an outage

**Problem.** A collector that starts in an outage guesses the time, and later moves its reports by the error. That is right only if samples count in the window in which they arrive. With a poller whose clock was true, a guess that was 50 s behind recorded a fault that much late, and one 200 s ahead lost it.

| option | result |
| --- | --- |
| Move the pollers' stamps to the guess | Rejected on paper. After a power cut a poller replays its backlog, which would be squeezed into seconds, and counters would show wild rates. |
| Move the guess to the pollers' stamps, but never back into the last run's windows | Right for errors of 50 s, 8 minutes and -40 s. It failed at -200 s, where the last run had reported those windows. |
| That, and move steadily old stamps where the guess cannot follow | Chosen. All four are recorded in their true windows. Such samples were being dropped, so no series gets a jump. |

If it is the pollers that are wrong, the aggregator's answer moves the reports back. That costs only their healthy verdicts.

**Two restarts.** One error was applied to the reports of both runs. A run now saves its time with the machine's boot and uptime, and the next run in that boot goes on from it, so both have one error.

**What no rule can do.** Each has a test with two worlds that give the collector the same input:

- Across two boots with no poller to ask, a clock that was always 60 s ahead looks like one that jumped by 60 s.
- A delay of 10 s on the way back looks like one on the way there, with a clock that is 10 s less behind.
