# A third role, and a record of operators' acts

**Problem.** Acknowledging a page needed an operator's token, which also downloads backups, revokes collectors and cuts the retention. None of those left an event, and no token ever ended.

**Where the event is made.**

| option | why or why not |
| --- | --- |
| In each command | Old logs must replay as they did, so every command would need a new kind. A new command could forget it. |
| A second command, after the change | A crash between the two loses the record. |
| One command that holds the change, added where the guard against late attempts is | The change and its event are one entry. Any route for operators gets it, and is recorded by its request if it describes nothing. Chosen. |

A backup and a `vouch` have no command, and are most needed when nothing can be committed. Refusing them then would be worse than a late event.
So they wait 2 s for it, and then the aggregator keeps trying from memory. An attempt whose outcome is unknown can give two events.

**Who reads it.** Events are for every reader, but collectors' names are not: they would tell a liar that it is suspected. A second stream for operators would need its own numbers, expiry and restore.
So an event has a text for all, and a detail that is added for operators.

**Expiry.** The end is signed into the token, so it needs no entry in the log and survives a restore. It is compared with the cluster's time at each check of revocation, which also ends a stream.
It is not the default, since a program's token that ran out unannounced would stop its alerts. A name could never be used twice, which would have given each person a new one every 90 days. So a token that expires can be followed by another.

**A responder's routes** are the four that change incidents and silences, and `/v1/position`, which the clients read before every change.
