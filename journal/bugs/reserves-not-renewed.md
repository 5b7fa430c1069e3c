# A dead member stopped a committee's reserves, and old collectors set them

Suspected by the tester of [the reserve](k6-fault-learnt-in-warm-up.md), and shown by the developer of the moves in unit tests.

**How it showed.** A dead member alone did no harm. But with a fault that could not be settled without it, its committee got no reserves at all.
And collectors of 4fb5333, which take a question about reserves for one about faults, set reserves with no units and no healthy range.

**Cause.** A committee had one poll at a time, and a fault came first. A poll that a member does not answer lasts seven windows, and that one was opened again each time.
An answer was matched to its poll by the window alone.

**Fix.** A committee has one poll about faults, and one about reserves. A member is asked whichever it has yet to answer, and its answer must say which it is for.

**Test.** `TestReservesAreRenewedWhileAMemberIsDead` and `TestCollectorsThatKnowNoReservesSetNone`.

**Cost.** A committee gets its first reserves only once most of its members are upgraded.
