# Addresses, ping limits and labels

**Problem.** A carrier changes 25 to 250 addresses a second. They were columns of the epoch, so each change carried the whole inventory through the log, and made every collector fetch.
Meanwhile the old address is silent, and reads as a dead line. All figures below are from one shared machine of 32 cores, at a load of 60 to 130 unless it says otherwise.

## The table

| option | verdict |
| --- | --- |
| One key for each line | 20 million keys to read at a start. Not built. |
| Pages of 4,096 lines, and a key for each row changed since | Two stored forms, a rule for folding them, and a start that depends on history. Not built. |
| Pages of 64 lines, the same bytes in memory and on disk | Chosen. A change stores about 700 bytes. Snapshots, backups and restores needed no code, since the pages are ordinary keys. |

A row holds who displaced it, so readers need no index. Only the state machine has the index from address to lines, which it changes in place.
It has chains and not open addressing, since thousands of lines may be ports of one gateway.

| change, by itself | before | after |
| --- | --- | --- |
| Hash a batch of rows, and then link it in a tight loop: the index of 2 million lines | 400 ms, on a busier machine | 170 ms |
| A quicker skip over a page's cells: 10,000 new lines | 65 ms | 65 ms, so the guess was wrong |
| A byte of each line's hash beside its link: 10,000 new lines | 65 ms | 21 to 31 ms |

At 20 million lines, a voter restarted in 6.3, 6.3 and 6.7 s. After a day's 21.6 million changes it took 6.9, 6.8 and 7.0 s, and its heap was 949 MiB and not 894 (`lab/inventory day`).
A changed row holds two revisions, and grows no further. That run took the lines in turn, a minute's in a command. With random lines it had written 31 GB after nine minutes, and was stopped.

An epoch of 0.4.0 still holds its addresses. They become the table when it is loaded or staged, and the next command stores that. Nothing else knows of the old form.

## The way to the collectors

Each committee has a revision of its facts, from the same counter as the assignment's. A frame says "from revision A to B, these rows", and patches the assignment.
Any gap, and any collector of 0.4.0, ends in the fetch that already existed. So there is no new request, and no catching up to get wrong.
The other option was a channel with its own revision and request. It saves a whole fetch after a lost link, but old collectors would have needed a second kind of Status.

At first the collector dropped the new frame unread. Every test passed, since the fetch covered for it. A test now counts the fetches.

## Latency

The first run at 20 million lines, on quiet cores, had a median window of 93 ms when calm, and 146 ms with changes, with a p90 of 4 s. I blamed the aggregators' garbage. A profile showed half a core in use, and a tenth of the garbage from edits. There were three other causes:

- The first edit waited seconds for the index of names. That is now built beside the index of addresses.
- The simulated fleet kept a copy of the addresses for each of its collectors.
- It grouped collectors by the pointer to their duty, so after a change it worked out each committee's reports once for every member.

They were not measured apart. Two later runs alternated calm and busy stretches, with five requests of 50 addresses a second:

| cores | calm windows: median, p90, most | with changes |
| --- | --- | --- |
| Shared, 30 windows of each | 161, 216, 233 ms | 136, 234, 252 ms |
| Seven of its own, 40 of each | 114, 144, 174 ms | 126, 197, 230 ms |

The aim was 50 ms at most. The median meets it, and the tail of the second run just misses it. Committees had 3 seats and not 21, so a real fleet gets seven times the frames.
With 250 requests of one address a second, only 100,000 lines were measured well: a median of 88 ms against 89, and a slowest of 149 against 91, in eight windows of each.

## Losses at the old address

False alerts for each change, on 21 seats (`lab/inventory lag`, 2,000 changes). The second figure is with ten liars who call every line faulty.

| seconds until the collectors hear | losses count | losses are void |
| --- | --- | --- |
| 7 | 0, 0.0005 | 0, 0 |
| 9 | 0, 0.007 | 0, 0 |
| 12 | 0.04, 0.74 | 0.002, 0.25 |
| 15 | 0.84, 1.2 | 0.80, 1.0 |

The columns had different seeds, and the first rule below gave 0.003 at 9 s with liars. So the manual allows the operator 5 s, and Quorvet 2.
I had expected voiding to buy far more, but a dead line is found in about 12 s, and an alert cannot be taken back. It mostly saves blindness: with liars at 7 s, 0.6 blind windows a change and not 3.8.

The first rule wiped all evidence at every change. A dead line that reconnected every 5 s then never alerted, and nor did one that was down for 8 s in 16.
Now only a silence of under 10 s is void, and only if the line had kept its address for a minute. Such a flap is found after about 75 s, and not 45.

An address that comes too late gives the same probes and the same edit as a line that died and came back at a new address. Alerting is the safer answer, and `TestLimitALineWhoseNewAddressComesLateAlertsUntilThen` asserts it.
An outage of the voters makes every address late: one of 30 s, with two changes a second on 640 lines, gave false alerts on 37 lines, and a critical page. An edit that stated when its lease began could tell the two apart. That is not built.

With 21 real collectors, 2,000 lines, 25 changes a second and edits sent 5 s late, 15 windows had all ten dead lines, no other alert and no blind line (`lab/inventory probes`).

## Late attempts, and the record

Any operator's change overtakes older ones of its kind, so concurrent edits would have refused each other for ever. Buckets of hashed names would starve a large batch.
So each edit leaves five bytes a line in a stream, for five to ten minutes, and is checked against those after its position.
By line alone, five leases a second still starved a put of 20,000 labels. So a key also says which columns it sets.

An event for each edit would be 21 million a day. A token's first edit has one, and the rest are counted every ten minutes. The cost is that the record does not say who set one particular address.

## A put of the address that a line already lists

A has X, B is given X, and then comes "A has X". That may be a new lease, or a repeat of an old row, and the input is the same.
Taking it as a lease would let any sync of whole rows make a dead line read healthy. So it changes nothing, and the manual says to send the end of a lease.

## NetBox

The facts are from the manual and the serializers of NetBox 4.7. No real NetBox was run.
Its `next` link pages by offset, so a deletion between two pages skips an object, and the sync would retire a living line. The sync asks by `id__gt` instead.
NetBox has no subscriber's line, so any list can be mapped by paths of fields. A label marks the sync's lines, since retiring all that NetBox lacks would take those of other sources.

## Tests that moved

| test | its promise is now in |
| --- | --- |
| `TestTheLineThatWasGivenAnAddressLastOwnsIt` | The same name and cases, in `model/facts`. Its staged variant went with staged addresses. |
| `TestAddressesAreStoredAndChanged`, `TestPingLimitsAreReadStoredAndChanged` | `TestAFirstEpochCarriesFactsAndAnExportReadsBackUnchanged`, `TestBadLabelsAndPingLimitsAreRefusedByTheirRows`, `TestAPutChangesOnlyWhatItNamesAndIsSafeToRepeat`, and `TestTakingAwayManyAddressesIsARisk` |
| `TestAnAddressIsAssignedAsSoonAsItIsStaged` | `TestAnAddressIsAssignedAtOnce` |
