# A hand-over from an outage hid a later fault in the delay

Found by the tester of the moves.

**How it showed.** Three collectors were 10, 12 and 14 ms from a line. It went down, and came back 100 ms slower. After they were replaced, it read healthy.

**Cause.** What was stored in the outage was complete, and had no delay, on which the members differed. Later answers named the delay, but were incomplete for the same reason, and so replaced nothing.

**Fix.** An incomplete answer is stored if a majority need a baseline that the log lacks. It is merged with the old one, so liars who spoil an agreement erase nothing.
That can take 96 windows, and an heir used to ask only once. It now asks again while it passes a faulty line, and takes a later baseline if it has itself learnt the faulty level.

**Test.** `TestASecondFaultIsStoredAlthoughTheMembersDifferOnIt` and `TestAnHeirThatSeesNoFaultAsksAgain`.

**Cost.** A new kind of command, 1088, and so level 5. An heir asks one more question every four windows until the line has recovered.
