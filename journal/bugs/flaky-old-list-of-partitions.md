# `TestAnOldListOfPartitionsLosesNoState` failed on a busy machine

A developer saw it fail 16 of 600 times, with eight copies on two cores.

**Cause.** The test deletes all records one second after it writes the last. A consumer pauses for up to one second. So both fell on one simulated instant, and the scheduler chose. If the deletion came first, records were lost unread, and the lines were rightly blind.

A copy that only wrote, deleted and looked was blind in 102 runs of 320. Each of those had unread offsets, and logged the loss. With `synctest.Wait` before the deletion, none of 320 had any.

**Fix.** `expire` lets a fetch that is due go first. No simulated time passes, and no expectation changed. Another developer checked the change. The test then passed 600 of 600 under the same load.

**Cost.** None. The product is unchanged.
