# A repeated put undid half of a newer edit

**Found by** a tester of 0.7.0, as the case `ops-large-put-undoes-half-an-edit`.

**How it showed.** Small puts gave lines a port and a cable while a large put was under way. Those lines ended with the large put's port and the small puts' cable. A put of labels also brought back lines that had been retired after it was sent.

**Cause.** A repeat goes before the newer edits, and the guard takes their facts out of it. But a rewiring or a return is an epoch, which the guard cannot trim. It let one through if the repeat had seen the newer edit.

**Fix.** An edit's keys now name each level of a place that it sets, as they named its labels, and whether it would add or retire the line. The planner reads the newer edits, and trims its rows before it makes an epoch. A line that they have retired is passed over, and listed as unknown. If a newer edit was too large to name its parts, and the repeat would change them, it is refused with 409. The claim `WholeLine` is gone.

**Test.** `TestARepeatEndsAsIfItHadComeBeforeEveryNewerEdit` compares 150 random stories with the same edits in turn. It failed before, as did `TestARepeatOfALargePutUndoesNoNewerPlaceOrRetirement`.

**Cost.** A small put's keys take 8 bytes more for each line, and 8 for each level of its place.

**Left, by reading.** A line that was passed over lacks the put's facts if it returns later. A repeat whose first try is over 5 minutes old may not see the oldest newer edits. And `apply` names no lines, so it is not trimmed by an edit that comes between its planning and its start.
