# The relay

## The problem

The manual gave each collector its own poller, so an OLT was walked 21 times. On a stand-in that takes 10 ms for a reading, one Telegraf found a cut in 71 s, and 21 had not after ten minutes.
Kafka cures that only for carriers that have it. The aim was one process that carries 100,000 lines at polls of 10 s to 21 members each, on half a core and 200 MiB, and adds under 50 ms.

## The fan-out

| option | what it gave, or why not |
| --- | --- |
| Remote write to each collector, as Prometheus does it | Not built. Each member would parse the text again, need a known address and a token, and have a queue of its own: 21 copies. |
| gRPC streams | Not built. It gives framing and flow control, which the frames and TCP already do. The queue, the journal and the states would still be ours. |
| NATS JetStream 2.11, embedded | Tried, with 609 ordered consumers on 29 subjects, 8 messages of 16 KB a second, a sync for each, and no TLS. The broker took 4.0% of a core and 125 MiB, and 21 of 16,800 deliveries took over 50 ms. Its program alone is 23 MB. |
| A stream of our own (chosen) | 8% to 16% of a core and 191 to 208 MiB for the whole relay, with parsing, TLS and the series. |

NATS is quick enough. But its memory would come on top of the 110 MiB that the parser and the series need. It knows nothing of pins or seats, so each move would rewrite its accounts.
And the last value of each series would take a subject each, and so a message for each sample. The part that it would replace, `stream.go` and `member.go`, is under 400 lines.

## Who dials, and who is believed

Collectors have no known addresses and may be behind NAT, so they dial. A committee's assignment names its nodes' relays with their pins, and each member picks its third by its seat.
The member itself drops any line that is not on that relay's nodes. So a relay's stolen key reaches no further than its poller does.

A relay's credentials are a collector's, under a name with a slash, which cannot be enrolled. That gave joining, renewal, pins, revocation and the listener's limits for three changed conditions.
A role of its own would have needed a new kind of grant, and a case in each of those.

A pin revises no assignment, and a logged command's meaning cannot change. A command after each join would miss revocations and restores, so every replica compares the announced keys with the pins once a second.

## States that are sent on change

Only a collector's config says which series these are. So the relay holds the last three values of every series, and each connection begins with them. The member first forgets its own.
That is one rule for a restart of either side, a lost disk, an edit, a move and a queue that has run out. Collectors save no place in the stream, and log none of its samples.

It costs 48 bytes a series, and a line whose states come by another way goes blind at each connection. Forgetting only when the relay has lost data would cure that, but both sides would have to keep proof that it has not.

Samples go to the members before the sync, and the write is confirmed after it. So a slow disk delays no verdict.

A mark from the relay cannot show that a member is up to date, since old marks wait in the socket behind the samples. So the member sends the time, and the relay returns it behind all that it has.
To ask at the close would make that exact, and put a round trip on every window's path. So up to 5 s of samples can count one window later.

## Memory

All figures are of `go run ./lab/relay`, on four busy cores.

| change | at most, MiB | after a crash | until all members are back |
| --- | --- | --- | --- |
| At first | 227 and 223 | 302 and 297 | 12.4 and 7.4 s |
| Definitions share their lines' beginnings, labels and metrics within a chunk | 195 | 208 | 5.2 s |
| Garbage is collected at 15%, and not 25% | 191 to 192 | 199 to 201 | 4.4 to 7.6 s |

I had guessed that the series were the weight. The heap's profile showed the queue instead: the first poll's definitions took 28 MB, at about 100 bytes each, and are sent again to every member that connects.
What is left is about 34 MB of our series, 35 of the parser's, 17 of the lines, and 45 of the program's own file.
A run of 700 s, in which the journal began a new file, reached 208 MiB. So the aim of 200 is missed by a little. The parser and the relay each keep an index of the series, and one could serve both.

## What a collector saves

Less than I expected. With 3,500 lines at polls of 1 s, a collector behind a relay took 0.77%, 0.54% and 0.39% of a core, beside 0.82%, 0.57% and 0.41% for one that was written to. At 10 s it was 0.17% twice, beside 0.19% and 0.17%.
The parser already knows a series by its predecessor, and the test is most of the rest. Doing the same in the stream's reader, in place of a map, took it from 29 to 20 ns a sample.
Three runs at 1 s then gave 0.62% to 0.63%, beside 0.80% to 0.81%. One at 10 s gave 0.42% for both, so at that pace the stream saves nothing that can be measured.

## Runs

With the shipped timings, one Prometheus walked a real snmpd 16 times in 160 s, for 21 real collectors. The third relay lied, and three collectors were killed, paused and cut off. A cut port was paged 10.1 s after the cut.
`audit/regions` has that run at windows of 1 s. `audit/outside/load.py --relays` broke no rule in 251 windows with one relay and 21 faults, or in 269 with three and 19.
