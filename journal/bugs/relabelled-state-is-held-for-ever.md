# A state that is sent on change is held for ever under its old labels

**Found by** the second tester of the feeds, on real processes. 0.5.0 has it too.

**How it showed.** gnmic's subscription was renamed. A link that had failed meanwhile read healthy for good, and one that was down went on alerting after its repair.

**Cause.** Such a state never stops, so nothing could take over from it. Its new labels made a second series. The old value was still tested, and a new one that began as down passed for an unused port.

**Fix.** Two streams by gNMI are one series unless they give some label, other than the subscription's name, different values. For any other change, the line's polled metrics decide: the old series is replaced while one of them has had the same change of labels.

To let every newer stream take over was rejected, since it would merge two subinterfaces. A label whose value changes on the state alone still gives two series, as a second subinterface sends the very same.

**Test.** `TestAStateThatIsSentOnChangeOutlastsAChangeOfItsLabels` failed in 8 of 16 cases. `TestStatesThatDifferInAKeyStayApart` guards the other side.

**Cost.** Where the polled metrics decide, the old value counts until they have taken over, in about two polls.
