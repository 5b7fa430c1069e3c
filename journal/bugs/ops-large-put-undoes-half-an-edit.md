# A repeated put undid half of a newer edit

**Found by** a tester of 0.7.0, as the case `ops-large-put-undoes-half-an-edit`.

**How it showed.** Small puts gave lines a port and a cable while a large put was under way. Those lines ended with the large put's port and the small puts' cable. A put of labels also brought back lines that had been retired after it was sent.

**Cause.** A repeat goes before the newer edits, and the guard takes their facts out of it. But a rewiring or a return is an epoch, which the guard cannot trim. It let one through if the repeat had seen the newer edit.

**Fix.** An edit's keys now name each level of a place that it sets, as they named its labels, and whether it would add or retire the line. The planner reads the newer edits, and trims its rows before it makes an epoch. A line that they have retired is passed over, and listed as unknown. A large edit names its columns once. If its rows differ in those, and the repeat would change one, that is refused with 409. The claim `WholeLine` is gone.

**What the first fix broke.** A tester found three faults in it. It knew nothing of a large edit's columns, so a put of one label was refused beside a large put of another (`vc-put-refused-for-another-label`). It took a large known-only put for one that would bring a line back, and dropped an older retirement (`vc-repeated-retirement-dropped`). And a repeat's keys claimed what it had left to a newer edit, so a third edit yielded to values that were never set (`vc-repeat-yields-to-what-was-trimmed`; for facts, 0.7.0 did that too). The planner now trims all of a row before it makes the keys. `TestARepeatYieldsJustTheColumnsOfANewerLargePut` and `TestARepeatClaimsNothingThatItHasLeftToANewerEdit` show them.

A second tester found two more of that last kind. A retirement in a large edit claimed that edit's columns (`vs-repeat-loses-label-of-returned-line`), and a known-only put claimed a line that it had passed over (`vs-repeat-yields-to-passed-over-put`). Both claims now set nothing: `TestARepeatYieldsNothingToAnEditThatOnlyRetiredOrPassedOverItsLine`.

**Test.** `TestARepeatEndsAsIfItHadComeBeforeEveryNewerEdit` compares 150 random stories with the same edits in turn. It failed before, as did `TestARepeatOfALargePutUndoesNoNewerPlaceOrRetirement`.

**Cost.** A small put's keys take 8 bytes more for each line, and 8 for each level of its place.

**Left, by reading.** A line that was passed over lacks the put's facts if it returns later. [Whole lists and old repeats](apply-undoes-half-an-edit.md) were fixed afterwards.
