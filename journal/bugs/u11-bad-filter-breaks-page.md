# A bad filter broke the page (U11)

Found by the tester of the console.

**How it showed.** A five-digit year hid its own field. An unknown `state` in the address said that the aggregator was not answering.

**Cause.** The first was sent and refused. The second left a list with no choice, and the script failed.

**Fix.** The year is checked beside its field. An unknown choice gives the default. Other faults in the address are named as such.

**Test.** `TestAFilterThatIsNotValidLeavesThePageUsable`.

**Cost.** None.
