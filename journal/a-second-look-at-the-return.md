# A second look at the return from an outage

[The changes that put the present window first](the-present-goes-first.md) were read, and tried by someone who had not written them.

## What was wrong

| fault | how it showed | change |
| --- | --- | --- |
| With no outage, an overdue list of 500,000 undecided lines waited for absent collectors, as an outage's does. A silent liar could keep it open for minutes. | By reading. In a simulation it ended 40 s after the close, when they returned. | It has the next turn, and ends with it. In that simulation it ends within 3 s of a new leader's start. |
| A collector that was sent away, and then stopped reading, held up the calling back for 10 s. All new handshakes waited with it. | By reading, and then in a test. | The calling back waits for no write beyond a fifth of a second, plus the time that so many links need. |
| An aggregator whose clock was days ahead removed the notes in `/dev/shm` of all others on its machine, as idle. | With one of five voters down, two that restarted did not recover, in two clusters at once. Every note on the machine was younger than the start of a test with such clocks. | A note that is open is locked, and never removed. |
| A fault that was found afterwards grew to a wider place, and lost its acknowledgement, with no `grew` event. | The audit's rule `withdrawn`, on seed 77420002. | The event is kept. |

The first could have ended at once, with all its alerts left to the addendum. But a reader of lists alone would then lack faults whose reports had come by the cutoff.

The third has the very symptom of the restart that [once did not recover](the-present-goes-first.md#what-is-left). Nothing shows that it was the cause then.

## What was tried

Five voters ran on one machine with 60,000 lines and 630 simulated collectors, alone and with four mergers. A third cluster had 28 real collectors of the last release.
Each met a restart of all, a power cut, the loss of a majority, a power cut from which one voter never returned, a pause of all, and two restarts of two voters. One merger never returned either.
In 29 windows each, none lost a clear fault, and no replicas disagreed. Two were deferred in each, and both were past their deadlines when the outage ended.

A voter that never returns keeps no collector waiting: in the two runs that were timed, the first set came 1.4 and 2 s after the vouch.

With about 700,000 undecided lines and half of the collectors hung, each leader was frozen until the deadline. A fresh one then ended the list 17.5 s after the close.
That is one run. In the runs of the earlier build a frozen leader ended the list first, so they give no comparison.

## What is left

- Seed 77420003 of `audit simulate --each 10m --with mergers,sites,edits`, with `--acts outage` first, passed the audit's time limit in its first outage, and was no further on a second try. Simulated time still moved, at about twice real time. It has no verdict, and the cost was not traced.
- Collectors that stop reading were not tried on real sockets.
