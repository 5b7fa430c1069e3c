# A small step of the clock made every counter a fault

Found by a second tester of the clients and connectors.

**How it showed.** Setting the clocks back by 0.7 s opened a critical incident.

**Cause.** The skew was followed in whole seconds, so polls from before and after the step were interleaved.

**Fix.** A step shows exactly in the wall clock less the monotonic one, and the skew takes it up.

**Test.** `TestStampsStayEvenlySpacedWhenTheMachinesClockIsStepped`.

**Cost.** A sample that is stamped before a step and sent after it is still off by the step.
