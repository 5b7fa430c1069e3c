# A whole list, or an old repeat, undid part of a newer edit

**Found by** reading, while [repeated puts](ops-large-put-undoes-half-an-edit.md) were fixed.

**How it showed.** An edit that was confirmed while an `apply` was planned lost those of its cells that the list changed too, and kept the others. And a put that was still being sent again after 5 to 10 minutes overwrote newer edits.

**Cause.** A list named no lines to the guard, which therefore compared it with no edit. And the log forgets edits that no position can precede, though a repeat looks back to its first try.

**Fix.** A list now has keys for what it changes, as a put has. If any edit since its first try has set the same aspect of such a line, it is refused with 409. Addresses are left to the newer edit instead. A repeated put is refused if the edits since its first try may be forgotten, and a list if that try is 5 minutes old and any edit has followed.

| option | why not |
| --- | --- |
| Refuse for addresses too | Beside a feed of leases, no list would ever be applied. |
| A flag that lets one command have keys and also overtake all older requests | It needs a new command level. A list of lines alone is followed by a `Touch` instead, and one with a move goes in steps, whose start does that. |
| Build every list in steps | A small one would read the whole table, and hold up other edits for 30 s if its aggregator died. |

**Test.** `TestAListEndsAsIfItHadComeBeforeANewerEditOrIsRefused` compares 130 random stories with the same edits in turn. `TestAListGoesThroughBesideAFeedOfLeasesAndStillOvertakesOlderEdits` and `TestARepeatIsRefusedOnceTheNewerEditsAreForgotten` have the rest. All three fail without the fix.

**Cost.** A hash and 8 bytes for each line that a list changes, and one more small command. A feed of labels must pause for a list that would set them back.

**Left.** The first lease after a list's position cannot be told from an older one that was held up, so the list replaces it, as a put does. This fix also brought [two bugs of its own](lists-beside-other-edits.md).
