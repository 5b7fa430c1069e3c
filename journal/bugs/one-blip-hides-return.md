# One line's blip kept 300 returning lines from paging

**Found by** a tester of paging, with a real Alertmanager.

**How it showed.** Three repaired nodes died again, with no page and no event.

**Cause.** One line that came back early marked the whole incident as flapping for 30 windows.

**Fix.** That takes enough lines for a page, and never preserves an acknowledgement.

**Test.** `TestOneLinesBlipHidesNoReturn`.

**Cost.** None.
