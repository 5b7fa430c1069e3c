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

`curl` and older programs must keep working. Such a request was first dated from its arrival, and we wrote that no server could tell one that the network had held from a new one.
That was wrong. A sender cannot send before it has the server's half of the TLS handshake, so it was still waiting then. On HTTP/1 the same goes for the previous answer.

| option | verdict |
| --- | --- |
| Require the header (428) | No. It breaks every script, and the release's command line. |
| Redirect (307) to a URL that holds a position | No. Without `-L`, `curl -f` changes nothing and exits 0. |
| Ping the sender before committing | No. HTTP/1 has no ping, and `net/http` offers none to a handler. |
| Date it from its arrival, and watch for pauses of this process | It was this. A `Retain` held for 6 s undid a newer one. |
| Date it from the handshake, or the previous answer | Chosen. It covers pauses too, so their watch is gone. |

A replica is a few milliseconds behind the one that answered the sender last, so a script that changes replica would be refused at random. A request dated within the last second
therefore takes the position after its barrier. An older one takes the position that the replica had at its date. If that is overtaken it gets 503, and its connection is closed, so that a repeat is new.
HTTP/2 gives no date but the handshake, so its connection is also closed after each such change.

A vouch has no position, since a recovering replica has none. It is refused if its date is over 5 s old.

Two cases remain, and the header covers both. A proxy that ends TLS is the sender, as far as any server can see. And a sender may give up, and make its next change, within the second.
