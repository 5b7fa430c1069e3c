# A refused request could stay open by withholding its body

**Found by** a tester, as a lead: a `POST /v1/reports` with no credential stayed open past 135 s.

**Cause.** The HTTP server reads on in a body that a handler has left, and a refusal set no deadline for that.

**Fix.** Every refusal on the collectors' routes allows 2 s for it, at no other cost.

**Test.** `TestARefusedRequestCannotHoldItsConnectionByWithholdingItsBody`.
