# Zeros at the end of a relay's journal lost every state

**Found by** a tester of 0.7.0, as the case `specs-relay-journal-ends-in-zeros`.

**How it showed.** A power cut can leave a file longer than its data. With 200 zeros after its last record, a relay dropped all that it held, and every line was blind.

**Cause.** Only a record that was cut short counted as unconfirmed. Any other that failed its check might have replaced a state, so all were dropped.

**Fix.** A record that fails its check is also unconfirmed if the file is all zeros from somewhere in it. A few zeros at its very end may be its own value, so those count only from a sector's start. Anything else is still damage, since an old state must not pass for the present one.

The collector's files were read for the same mistake. Its logs of states and of samples already pass over such a tail, and the spool and the archive are replaced whole. They still have readers of their own, since one reader would need new formats.

**Test.** `TestWhatAPowerCutLeavesOfAnUnsyncedWriteLosesNoEarlierRecord` and `TestDamageToASyncedRecordIsNotTakenForATornTail`, with 2,000 random files each.

**Cost.** A disk that zeroes the end of a synced journal now loses those records unnoticed, as one that cut them off did already.
