# A bare majority often failed to agree on a reserve

Found by the tester of the moves.

**How it showed.** Two of five collectors answered no questions. The other three lost their disks, and 3 to 6 of 16 lines that fell by 12 dB read healthy.

**Cause.** Each of the three then has to agree with the others, also on the share of stray samples, to within 4%. One stray in a young baseline makes 6%.

**Fix.** Shares of up to 16% need not agree.

| lines of 300 with no agreement, after | 25 polls | 110 polls |
| --- | --- | --- |
| 3 members, before | 109 | 38 |
| 3 members, after | 1 | 0 |
| 11 members, before | 242 | 134 |
| 11 members, after | 7 | 0 |

**Test.** `TestABareMajorityOfHonestMembersAgreeOnAReserve`.

**Cost.** If few honest members answer, liars can raise an heir's share to 16%, which makes its first alert a little slower.
