# A backlog ended while its last collector was sending

**Found by** the tester of the record.

**How it showed.** The first missed window waited 24 s for the last collector. Up to 18 of the next 20 then lost a clear fault that needed its reports, and their lists said that they were complete.

**Cause.** A window behind one that waits ended its gathering at every step, and the next step took that back. Once the first was complete nothing did, so the rest were proposed with no last call.
Nor could they have begun a wait of their own, since under an eighth of their reports were still missing halfway.

**Fix.** Such a window goes on gathering while it lacks a report, and takes the earlier one's wait over. It ends by the same share of recent reports.

**Test.** `TestABacklogWaitsForTheRestOfItsLastCollectorsReports`. In the tester's script all 40 sets have the alert, where 17 to 26 had none.

**Cost.** Those windows now make a last call, all at once.
