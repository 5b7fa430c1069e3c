# A sync retired a line that had been put back by hand

Found by the test of the fixes to the inventory.

**How it showed.** A sync retired a line, an operator put it back, and the next pass retired it again. 0.5.0 kept it.

**Cause.** Since [a line returns with its labels](returning-line-loses-its-facts.md), it returned with `synced_from`.

**Fix.** That label does not return. A sync's own put always names it.

**Test.** `TestALineThatIsPutBackByHandBelongsToNoSync`.
