# A moved line's ticket named its old node

**Found by** the second test of paging. The line was moved after its repair, and failed again within the hour.

**Cause.** Only incidents with lines followed an edit.

**Fix.** A line's incident reads its place again when it comes back.

**Test.** `TestAnIncidentThatComesBackAfterAMoveNamesTheNewPlace`.
