# A gradual fault at the same hours stopped paging on its third day

**Found in** the manual, which listed it as a limit.

**How it showed.** It got only a ticket, "as on earlier days".

**Cause.** The tracker learnt which lines were usually down, and cannot tell offices from a daily fault.

**Fix.** It learns no such thing. See [the decision](../acknowledgements-cover-one-outage.md).

**Test.** `TestAGradualFaultAtTheSameHoursPagesEachDay`.

**Cost.** A business park pages each night unless it is silenced.
