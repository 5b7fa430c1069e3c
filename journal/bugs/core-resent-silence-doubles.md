# A silence that was sent again was made twice

Found by the tester of the core.

**How it showed.** After a 504 and 35 s of stalled disks, the same request made a second silence. Lifting it left the place silenced.

**Cause.** A repeat was known by times that were nearly alike, and each attempt was dated by its arrival.

**Fix.** A request's identity is its sender, the fields that it states, and its `Idempotency-Key` if it has one. Without a key, a repeat cannot be told from a wish for more time. So both get the one silence, which [a late one prolongs](fix-prolonged-silence-has-no-event.md). Notes follow the same rule: without a key, only the author's last note can be repeated.

**Test.** `TestASilenceIsKnownByWhatWasStated` and `TestOnlyARepeatOfANoteIsDropped`.

**On the way.** A key alone was not enough: a person who runs the command again starts a new process, with a new key.

**Cost.** Two new kinds of command, and 43 bytes kept for each silence and keyed note. A program that renews a silence with the same body now gets the same id.
