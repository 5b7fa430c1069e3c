# Copies that were split left healthy lines undecided

**Found by** the simulator, in seed 910014.

**How it showed.** A committee's first owner was cut off just before a close, a second after its second owner had come back. The set had a line blind although four of seven had promptly spoken against a fault.

**Cause.** Some collectors still sent their copies to the third owner, which merges none unasked. The leader took a view of the rest as final.
That also fits the two windows of [K48](k48-needlessly-blind-on-machines.md) that were not traced, as does [a standby that did not ask ahead](dead-owner-holds-every-window.md). Their logs are gone, so that is not proven.

**Fix.** A view with undecided lines waits for the last call if the committee's owner has said nothing of that window. Liars cannot silence an owner.

**Test.** `TestASetAsksForCopiesThatAreSplitWhenTheFirstOwnerFails`.

**Cost.** Such a set comes a round of requests later.
