# A silence was prolonged with no event

Found by the tester of the fixes.

**How it showed.** Asking for the same silence again moved its end, and followers of events heard nothing.

**Cause.** The fix for resent silences saved it in place. Its test had been changed to expect no event, which hid this.

**Fix.** A repeat that would end within the leeway changes nothing. A later one prolongs the silence, with the event `prolonged`. The test expects an event again.

**Test.** `TestANoteOrASilenceSentAgainIsAddedOnce`.

**Cost.** A new type of event. The tester's script counts only `silenced`, so it passes as a copy that counts `prolonged` too.
