# A full /dev/shm kept a voter from starting

**Found by** the tester of [witnessed starts](../witnessed-starts.md), which caused it.

**How it showed.** The voter ended at once, with "no space left on device".

**Cause.** Opening the note made an empty file, which needs no room. The first write did, and its failure is fatal.

**Fix.** Opening takes the page. Failing that, the voter warns and runs without a note.

**Test.** `TestACellWithoutRoomFailsAsItIsOpened` fails without it.

**Cost.** None.
