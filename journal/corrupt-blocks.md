# A corrupt block costs only its own windows

## The problem

Every copy of the state had to be whole. So a block that was corrupt on every voter failed every later backup, and with one voter a single bad block did it.
A corrupt block could also hide intact windows. A table that held both an expiry and new items spanned all the items in between, and each search for one of them loaded its first block.
Two tests that were expected to fail showed these.

## The options

| option | why not, or what it gave |
| --- | --- |
| Keep history in sealed segments of our own, outside Pebble | The estimate was 900 lines, a migration, and a second store to keep in step with the log. Not built. |
| Bloom filters, so that a search skips the bad table | One search in a hundred still fails, and scans do not use them. Not built. |
| Drop a lost block by itself, on a running cluster | An I/O error can pass, and the history cannot be replaced. So an operator decides, by restoring. |
| At a restore, turn the missing items into lost windows | Windows depend on sparse streams of blind and undecided lines, where one block can span months. That would lose intact windows. |
| Record the gaps beside each stream's bounds, and fail only the reads that meet one (chosen) | With real programs and the same block corrupt on three voters, the backup lacked 317 windows. It restored, and `verify` passed. |

Three rules do it:

- Backups, transfers and salvages read history alike: from this disk, or else from memory, or else from any peer. Memory has the epochs in use, without which no backup could be restored.
- A scan that fails halves its range, until only the very next item fails. Only the salvage did that before.
- A stream's expired items get tables of their own.

The salvage stays, with a third of its code gone. A replica that gave up its disk instead might hold the only good copy of a block.

## Keys

Keys change, and no two replicas can be read at the same entry. So at first only history was borrowed, and voters with different corrupt blocks of keys gave no backup.

| option | why not, or what it gave |
| --- | --- |
| An entry of the log at which every replica takes a snapshot | It needs a leader, which a backup of survivors lacks. A salvage ends at a later entry, when its replica has stopped. Not built. |
| Peers keep a snapshot of each entry while somebody borrows | State on every peer, and a salvage would need them to its last moment. Not built. |
| The borrower notes its own writes to the hidden range, and takes a peer's copy of any later moment (chosen) | Peers keep nothing. Backups, transfers and salvages share it. A backup reads the keys twice. |

The ends of a hidden range are found byte by byte, with at most 512 reads for each. A scan that fails at once does not show that its first key is hidden, since it opens a block of every level.
`TestVotersWithDifferentCorruptKeysGiveBackupsAndAreRepaired` replaces the test that was expected to fail.
A store that has been set aside, because its replica could not run on it, still lends nothing.

### Keys that no replica can read

Anchors and incidents can be left out. Addresses cannot: their lines would go unprobed. Nor can active faults, which would be learnt as normal.
But a replica that can make a backup has loaded both, so it encodes them again from memory into the patch. That also lets a salvage repair the store, with no restore.

What remains is the few blocks that hold the settings and some twenty small tables, which in a small cluster is most blocks of keys. Several of those tables are only on the disk, such as the open late lists. Each needs its own rule for what its loss means, and none was written.

## Compression

A cluster of 50,000 lines had a backup of 409,606 bytes. It is now 78,657, and `gzip -1` made the old one 84,670.
Transfers to peers use Zstandard's fastest setting, since a replica is waiting.

It costs one core's time. These are from `BenchmarkYear`, whose 927 MiB are random bytes, run alternately on four cores:

| | 0.4.0 | now |
| --- | --- | --- |
| A backup | 1.6, 1.6 and 1.7 s | 11.9, 16.6 and 10.6 s |
| Filling an empty replica | 5.4, 4.4 and 5.7 s | 6.0, 5.9 and 6.5 s |

## Wrong guesses

- We took a failed read to be cheap. Pebble answers a wrong checksum by flipping each bit of the first 40 KiB in turn, and summing the block again. By its code, that is about a minute for a block of 4 MB. Blocks are now checked before Pebble sees them.
- Once failures were quick, a simulated cluster hung. Pebble retries a compaction of its newest level with no pause, and would in the end have stopped all writes. Such a read now waits a second, and writes no longer wait for that level.
- A sole voter never tried a salvage, since only an answer from a peer began one.
- A scan in reverse lost the first item after the block: a step back reads the key before too.
- Zstandard's fastest setting left an epoch as it was, 281,594 bytes, since it skips entropy coding where it finds no repeats. The default setting with that coding gave 140,849.

## Tests that were replaced

`TestABlockThatIsCorruptOnEveryVoterStopsNoBackup` and `TestACorruptBlockInATableWithAnExpiryHidesNoOlderItems` assert the opposite of the two known issues.
The gates for mixed aggregators went at the same time, with the tests of their waiting. The data folder's label and the name of the log's protocol keep older builds out instead.
