# A first answer dropped an alerting baseline (L5)

Found by the code reviewer.

**How it showed.** 199 of the next 200 windows read as healthy at 3 dB.

**Cause.** That of [the corrected address](edge-first-answer-ends-standing-fault.md).

**Fix.** The same.

**Test.** `TestAFirstAnswerEndsNoFault`.

**Cost.** The same.
