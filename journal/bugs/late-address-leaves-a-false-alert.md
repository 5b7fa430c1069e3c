# An address that came after an outage could still leave a false alert

**Found by** the third test of clients' records, on the fixes for [its finds](../record-third-test.md).

**How it showed.** Healthy lines with new addresses alerted for one window, in two ways:

- Their collectors restarted near the end of an outage, and the addresses came before their next lost probe. Four runs of four showed it.
- An address of 70 s was replaced in an outage. It had itself come 30 s late, after an earlier one.

**Cause.** Baselines keep a fault, but not when its silence began, so nothing was voided. And an address's age counted from when the collector heard of it, so it seemed under a minute old.

**Fix.** A saved fault that was found after the line may have moved is void. An address's age counts from when the line may have got it.

**Test.** `TestANewAddressVoidsASavedFaultOnlyIfThatBeganAfterTheLease`, `TestAnAddressThatWasHeardOfLateIsNoYoungerForThat`.

**Cost.** A line that reconnects twice around an outage's end, with no `address_since`, may be blind for the second drop.
