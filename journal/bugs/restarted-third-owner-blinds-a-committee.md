# A third owner that had just restarted blinded its committee

**Found by** `audit simulate`, seed 1071003.

**How it showed.** A committee's third owner lost power and came back. Ten seconds later its other two were cut off. All its lines were blind in that set, though every report was prompt.

**Cause.** The third link is pinged once a minute, so most collectors had yet to find that it was dead. The owner's requests did not reach them, and they came by themselves after 1.5 s.
The set waits for that only if all three owners are silent.

**Fix.** For that wait, a third owner that started within the last 65 s counts as failed. A view of part of such a committee ends the wait no sooner than 2 s after the close.

**Test.** `TestASetHasACommitteeWhoseThirdOwnerHasJustRestartedWhenTheOthersFail`.

**Cost.** Such a set takes up to 2.75 s, where it took 0.35 s.
