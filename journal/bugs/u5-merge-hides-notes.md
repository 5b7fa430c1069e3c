# A merge hid the notes (U5)

**Found by** the tester of the console.

**How it showed.** An incident with a note was merged. The survivor showed neither the note nor the merge.

**Cause.** Only the merged incident was changed.

**Fix.** The survivor gets the notes, and an event `absorbed` that names the other incident, who had acknowledged it, and its notes. The acknowledgement does not pass on, since the survivor is wider. A note that is added to the merged incident afterwards goes to both.

**Tests.** `TestTheSurvivorOfAMergeHasTheOthersNotes`, `TestANoteThatComesJustAfterAMergeReachesTheSurvivor`. In a browser: `TestTheSurvivorOfAMergeShowsTheOthersNotes`.
