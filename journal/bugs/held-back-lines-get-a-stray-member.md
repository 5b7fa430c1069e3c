# Lines that were held back got a member that could not reach them

**Found by** the simulator, once an evacuation excused only its own region from `reached`.

**How it showed.** For several windows, one of five members of another region's committee could not reach its 144 lines. So it could outvote one liar fewer.

**Cause.** One step gave the committee to another region, moved its lines away, and changed a seat. If the lines are pinned while that step warms up, they stay, and the seat still changes.

**Fix.** A committee keeps its members in the step that gives it to another region. Moving pinned lines all the same would risk their faults.

**Test.** `TestALineThatIsHeldBackGetsNoMemberThatCannotReachIt`.

**Cost.** Such a change can take one more step.
