# A port that had flapped paged again after a wide outage was repaired

**Found by** a tester (`record-repaired-flapping-port-pages`). 0.7.0 has it too.

**How it showed.** A port failed twice, and then with its region. 32 windows after the last repair it paged as blind, though every poll was good.

**Cause.** Such a port is blind for a pause. A page waited for that only while its other lines had alerted within 32 windows, and a pause can be longer.

**Fix.** It also waits while none of its last lines has alerted in that time, and their collectors say that they work.

**Test.** `TestAPortWhosePauseOutlastsAStormsRepairDoesNotPageAgain`.

**Cost.** The old page stays open until the pause is over.

**Still open.** The tester once saw paused lines in single tickets add up to a page. The rule for slow failures does not ask about pauses. That was not reproduced.
