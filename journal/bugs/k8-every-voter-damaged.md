# If every voter had a corrupt block, none could be repaired (K8)

**Found by** the project's own notes.

**How it showed.** Each replica went on refusing the reads that met its block, although another held them whole.

**Cause.** A repair copied everything from one peer.

**Fix.** When every voter is up and damaged, each copies its own store while it runs, and takes the items that it cannot read from its peers in turn. It then stops, adds what has changed, and swaps the stores (`raftlog/salvage.go`). The copy has its log and its vote, so this is only a restart. Once one is whole, the others are repaired from it.

**Test.** `TestVotersThatAreAllDamagedInDifferentBlocksAreRepaired` and `TestASalvageIsFinishedAfterAPowerCut`.

**What failed on the way.** Giving up one disk first, and fetching from several peers, was considered. That disk may hold the only good copy of a block.

[A later fix](damaged-voters-after-one-gave-up.md) covers voters that find their damage one after another, and has the run on real processes.

**Cost.** Free space for the copy, and one restart of the log. It cannot mend a window that is corrupt everywhere, or a cluster in which every voter has damage in its changing keys.
