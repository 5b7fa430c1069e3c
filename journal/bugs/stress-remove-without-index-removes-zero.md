# A removal with no index removed aggregator 0

Found by the tester of limits and bad input.

**How it showed.** A removal that named only an address got 200, and cost the cluster a healthy voter for good. An empty body set the retention to 0.

**Cause.** Go reads an absent or null member as zero, and 0 is a valid index.

**Fix.** Each route names its required members to `decode`, which refuses one that is absent or null. It also refuses a null in any list, since `evacuate: [null]` meant committee 0. An address that is given must belong to the index.

**Test.** `TestARequiredFieldHasNoDefault` walks every operator's body in openapi.yaml, so a new route is covered. `TestARemovalMustNotNameAnothersAddress`.

**Cost.** A body is scanned twice. Three routes now answer 400 where they answered 409.
