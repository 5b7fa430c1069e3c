# A line that was renamed during a large put lost that put's values

**Found by** a tester, as `conn5-rename-loses-large-puts-change`.

**How it showed.** A put set a label and a limit on 200,000 lines. One was renamed while that was built, and had the old values afterwards, though both edits were confirmed.

**Cause.** A rename copies labels and limit from the live table as it is planned. That copy was made again on the large edit's shadow.

**Fix.** A rename waits for a large edit, and is sent back to be planned again. One that was sent before that edit began is overtaken by its start already. Copying as the edit is made would have changed the meaning of a logged command.

**Test.** `TestARenameWaitsForALargePutAndKeepsItsLabels`.

**Cost.** A pass of the sync that renames a line waits for any large edit, with its other changes.
