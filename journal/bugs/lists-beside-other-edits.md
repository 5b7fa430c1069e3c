# Two lists left neither, and a list was refused though it undid nothing

Cases: `v3c-two-applies-leave-neither-list`, `v3c-apply-refused-though-it-undoes-nothing` and `v3c-one-lease-during-apply-is-undone`.

**Found by** a tester, an hour after [lists got keys](apply-undoes-half-an-edit.md). That change caused the first two.

**How it showed.** Two `apply`s at once were both confirmed, and the inventory had the changes of both, in 7 of 140 rounds. And beside a feed that stated one label, a list that changed another was refused 6 times of 6.

**Cause.** A list has keys only for what it changes, and overtakes other requests only with a second command. A list with other keys could commit between the two. And a list was compared with newer edits by whole aspects: all labels, or the whole place.

**Fix.** Every list also claims one name that no line can have, so any two meet in the guard. And the comparison is by label and by level of the place, as it is for a repeated put. A retirement is refused only if the newer edit would have brought the line back.

That left a list that changes ports beside a feed that states nodes: the guard overtook it on all 50 tries, 3 times of 3. So a repeated list that adds, retires or rewires lines now goes in steps. Once it holds the lines, its planner compares it with the newer edits by the same rule.

| option | why not |
| --- | --- |
| A flag in the guard | It needs a new command level, and a key does the same. |
| Take the turn before the list, and not after | A second list can be planned between the two commands. |

**Test.** `TestTwoListsAtOnceLeaveOneOfThem` and `TestAListIsRefusedOnlyForThePartThatANewerEditHasSet`. Both fail without the fix, and so does `TestAListOfOtherLinesGoesThroughBesideAFeedThatNamesThem`.

**Cost.** 8 bytes for each list. A repeat in steps reads the whole table, and holds the lines for up to 30 s if its aggregator dies. Neither was timed. Of two lists at once, the second gets 409 if it would undo the first.

**Left.** The third case is `TestKnownIssueAListUndoesTheFirstAddressAfterItWasSent`. The log cannot tell that edit from an older one that was held up, since both senders had seen the same count. Leaving the address to it would let held-up requests win, and refusing the list would refuse every list beside a feed of leases. A fix needs the client to take a turn in the log before it sends the list.

By reading, a list can still be overtaken on every try by a feed that itself adds, retires or rewires lines, and also names some that the list does that to.
