# A block of history that was corrupt on every voter stopped backups for good

**Found by** the developer of the log, as the rest of [another bug](bug-corrupt-history-stops-incidents.md).

**How it showed.** Every backup failed, and an emptied voter was never filled. So one lost block put all later history at risk. A cluster of one voter needs only one bad block.

**Cause.** Every copy had to be whole. Streams have gaps, so an item that was left out would have read as one that never was: an empty list of undecided lines, for one.

**Fix.** A salvage that gets no further asks every member how far it cannot read, and gives up the least of those stretches. The stream's bounds list them, so they reach every copy and backup.
A read that meets one fails, and the API answers 410. A sole voter now salvages too: it had waited for answers from nobody.

Giving up data needed guards of its own:

| danger | guard |
| --- | --- |
| A member that is down has the block | Every member must answer. |
| The only good copy is in the `damaged/` of a voter that gave up its disk first | That voter serves items from it. A forked store goes to `forked/`, and serves nothing. |
| A disk's error passes | Only corruption counts. |
| The copy could not start, or be restored | It is loaded first. |
| A peer's bounds replace the list, so the items read as absent | A fetch asks again from the first that is lost. |
| The new backup replaces an earlier one that has the windows | `backup` moves that aside. |
| Expiry stops at a lost stretch | Trimming passes over it. |

**Test.** `lost_test.go` in `raftlog`, and `TestABackupThatHasLostHistoryDoesNotReplaceOneThatMayHaveIt`. Four older tests of a sole voter's damage now keep its salvage from ending, and check what they did.
On real processes, with one and with three voters, a block of 257 windows was overwritten everywhere. A backup passed a few seconds after the first had met it.
Those windows answered 410 and the other 400 or so gave their old bytes: on each voter, on one that was emptied, and after a restore.

**What failed on the way.** Plain bisection for the block's end timed out on a busy core. Pebble tries every bit of a block that fails its checksum, and half of the seeks did. The search now comes down from the end.

**Still open.** A block that a start needs cannot be given up, nor any while a member is down: `TestKnownIssueABlockThatIsCorruptOnEveryVoterStopsBackups`.

**Cost.** Data folders and backups have version 4. A replica with lost history fetches that stream from there on, whenever it falls far behind. `verify` fails until the lost windows expire, unless it has `--last`.
An empty late list repeats the digest of the last that was stored. If that one is lost, the empty lists answer 410 until another is stored.
