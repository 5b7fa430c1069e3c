# With a tag that changes with the result, a dead line never alerted

A second tester of the clients found it. A line lost ten single probes, each reported under `result=timeout`. When it died it read as healthy, or as blind once [numbered series](clients-second-series-learns-its-fault.md) were undone.

**Cause.** Each lone failure counted as a different series that ran beside the first. After two, failures were barred from taking over.

**Fix.** A series counts as running beside another only if it comes within three quarters of a poll of it. One that comes in place of a poll does not.
Letting the count fall with time was not chosen: a slower second measurement could then take over.

**Test.** `TestLoneFailuresUnderAnotherTagDoNotHideADeadLine` had 10 of 10 windows blind before the fix. The tester's script showed the bug before, and passes now.

**Cost.** None was measured.

**A line that had long been flapping** still looked like two series side by side, and its lone failures were never tested. This was found by reading.
Series that differ only in `result`, `rcode` or `status_code` are now one, unless a poll has both. Under any other tag, a series runs beside another only if that left out no poll meanwhile.
That goes by the samples' stamps, so batching changes nothing. `TestALineThatFlapsUnderChangingTagsAlertsWhenItDies` shows it. Under an unknown tag, lone failures are still not tested.
