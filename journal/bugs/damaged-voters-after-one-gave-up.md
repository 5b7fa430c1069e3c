# Damaged voters were never repaired if one had already given up its disk

**Found by** the developer of the log, when the test of [K8](k8-every-voter-damaged.md) failed once.

**How it showed.** Three voters each had a corrupt block. One stayed empty and `catching-up` for good, and the other two stayed damaged.

**Cause.** Damage is found by reading, so voters seldom find it at once. The first saw two sound peers, and gave up its disk. Its copy then met their damage.
They would salvage their stores only if every other voter answered, and the answer of one that was recovering did not count.

**Fix.** A voter that is recovering counts as up, and as no source of a copy.

**Test.** `TestVotersThatAreAllDamagedInDifferentBlocksAreRepaired` now forces both orders, and the second failed before the fix.
It had been loosened to accept any outcome of the second and third read, which left the order to chance. It again demands that each corrupt read is refused.
The tests now compact a store before they damage it. On a slow machine, a compaction met the block first, and the repair was over before the test looked.

**Cost.** None. A block that only the first voter could read is then only in its `damaged/` folder.

On real processes, three voters with 2,500 windows each had another block flipped. With one read first, the old build was still damaged after 44 s.
The new one was whole in 5 s, and in 4 s when all three were read at once. `verify --contents 0` then found no difference.
