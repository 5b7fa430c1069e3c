# Late attempts

## The problem

A request can wait anywhere: in a paused aggregator's socket, between two aggregators, or in a proxy. Its sender gives up, does something else, and then it arrives.
An old `Retain` deleted 591 windows, an old `Release` ended a new quarantine, and an old acknowledgement silenced a critical page. Only silences had a guard, made of three comparisons of times.

## The options

| option | verdict |
| --- | --- |
| Compare the commands' timestamps | No. An aggregator stamps a request when it reads it, which for a held one is too late. Clocks also differ by more than two commands are apart. |
| Remember each request's id | No. It stops a repeat, but not a request that was never applied and has since been overruled. |
| Take the same body from the same person for a repeat | No. Quarantine, release and quarantine again is an ordinary thing to do. |
| A version for each collector, silence and line | Not built. It needs a table with expiry, and gains nothing once a live sender asks again by itself. |
| One counter, and its last value for each kind of command | Chosen. |

The sender names the position that it has seen. A command of the same kind since then refuses it, and so do five minutes or a restore. A sender that is still
there takes a new position and repeats the request, which is right: its call has not returned, so it may go behind the other. Twelve notes sent at once are all added.
The cost is one more read for each change from the Go client.

An acknowledgement is overtaken by its incident's course and not by other operators, so it is checked against the number of the last event that called for attention.
That number is also written for entries that the release logged. Replicas can differ in it, but only below any position that this build gives out.

A request that changes nothing, such as a cancel with nothing staged, still takes its turn. Otherwise the change that it meant to cancel could follow it.

## Senders that name no position

`curl` and older programs must keep working. We first meant to use the position that the replica had when the request came. But a replica is a few milliseconds behind
the one that answered the sender last, so a script that changes replica would be refused at random. Such a request now takes the position after its barrier if it has been
here under a second, and otherwise the one at its arrival. A process that has just been stopped for over a second answers 503.

If such a request is held in the network, whole and with its connection open, nothing tells it from a new one. No server could.
