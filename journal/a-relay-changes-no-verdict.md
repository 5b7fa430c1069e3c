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
Restarts are clean stops, and every line is polled each window. Crashes and slow polls are not drawn.
