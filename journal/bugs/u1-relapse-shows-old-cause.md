# A relapse showed the first fault's start, reason and evidence (U1)

**Found by** the tester of the console.

**How it showed.** A storm on another metric reopened an old one, and was shown with the old reason, as open for 10 minutes.

**Cause.** They were stored once for each incident.

**Fix.** Each relapse takes a new sample, reason and evidence. A return after `resolved` also sets `opened` and `window`. Answers that come late name their window, and are dropped if it is not the present one. The evidence of each opening can still be read by its window, and a search by time still finds the first fault.

**Tests.** `TestARelapseHasItsOwnReasonAndEvidence`. In a browser: `TestARelapseShowsItsOwnStartAndEvidence`.

**What failed.** At first every relapse was held back for its reason, as a new incident is. That ended an alert that was still firing, and paged again: `TestARelapseThatWaitsForItsReasonGoesOnFiring`.

**Cost.** A relapse fetches evidence as an opening does.
