# How to test that a relay changes no verdict

## The problem

The first guard had one member, one relay, and a stand-in for the collector. Anchors, moves, votes and Kafka were not in it.
It was said to fail 3 of the seeds 1000 to 1999. After the later fixes it failed 25.

| failures | cause |
| --- | --- |
| Most: "a change of it may have been lost", for good | The narrowed guess at replaced states no longer covered a rename during a fault. [That is fixed](bugs/routes-change-verdicts.md). |
| 280, 1499 and 1570: blind on its return | No bug. A line that has flapped needs so many calm polls, and the member had missed three. It is blind for exactly three windows more. |
| 1879: it alerts a window before the direct test | Both had just had a pause, and the alert is true. The cause was not traced. |

## The options

| option | why not, or what it gave |
| --- | --- |
| More members and a broker in the first guard | It would need stand-ins for anchors and moves. The commonest bug that was found lay there. |
| One cluster, with a node for each route | A collector that reads Kafka treats all its lines as Kafka's. |
| The same troubles for the direct route | Its poller would have to resend states after a move, so the writes would differ. |
| Four real clusters in one simulated time, the direct one left alone (chosen) | About 10 s of a core for each seed. The scheduler is not seeded, so a failure may need a few runs to repeat. |

My first version read each window as it played. A late set then held up the pollers of all four, so it reads them at the end.

## What must agree

Until a site has had a trouble with a stated cost, its verdicts must equal the direct ones, except where those are blind. Every fourth seed has only edits, instant restarts and cuts from the cluster.
Afterwards the members have other histories, and the truth decides:

- A link that is down never reads healthy. Errors get three polls.
- A well line alerts only within three windows of a gap, for a fault of that time.
- A line is blind only within three windows of a gap, while it recovers from a fault, or while two members are out.
- After eight quiet windows, no member is blind for a reason that needs an operator.

Recovery may take 60 polls, so that excuse is wide. The last rule is what finds blindness that lasts.
Restarts are clean stops, and every line is polled each window. Crashes, slow polls and second links are not drawn.

## Results

Seeds up to 260 and 1000 to 1200 were used in the work. The test fails on 0.7.0 for each of the seeds 0 to 3, given only the hooks for a simulated network. Here those four passed five times each.
Of the unused seeds 2000 to 2441, 438 pass. There was no time for a thousand.

| seed | what fails |
| --- | --- |
| 2394 | **A wrong answer.** A polled link goes down during a cut from Kafka, and the pollers stop before that ends. The line then reads healthy for one window. A state in the backlog probably passes for a sign of life. |
| 2239, 2259 | The pollers stop soon after a job's rename. Behind Kafka a faulty line is blind one window sooner. |
| 4, in one run | After repeated writes and cuts from Kafka, one member doubts a state for good. That run was of a trial build, and was not traced. |
| 2369 | The pollers pause for minutes, and a second one begins as they resume. One member's mark for the late poll outlasts the quiet windows. |

None of them is fixed, or has a smaller test. `QUORVET_ROUTE_SEEDS=2394-2394` plays one.

The year of churn passed with 500 lines, in 4 to 12 MiB. With 100,000 it was stopped after day 156, for lack of time. It had lost no state, and held about 3.6 million series in 663 to 690 MiB from day 26 on.

`BenchmarkAFedWindow` took 72 to 103 ms before the main fixes, and 72 to 97 after, in three alternate runs on a busy machine. That shows only that no cost is large.
