# Thousands of new incidents deposed one leader after another

Case: `scale-thousands-of-incidents-depose-leaders`, and the leads on `Track`, `SetNotices` and the notifier. A tester found it on 0.7.0.

**How it showed.** Three lines failed in each of 8,000 cabinets. There were 32 to 47 elections, and no ticket or page for three minutes. A voter had 70,000 goroutines and 19,000 open files.

**Cause.** Each new incident started its own question to the collectors, and each question dialled a connection. The leader missed its heartbeats before it had committed the incidents, so its successor did the same.
Behind that were three more: one command for all the changes, a notifier that read every incident at each event, and pages that queued behind the tickets.

**Fix.** See [the design](../incident-storms.md).

- Reasons, evidence and repairs are errands in one queue, with 112 workers in all. They give way to a set once they have to queue.
- Over 512 changes are stored in parts and then applied one by one, by whoever leads. Notices are set 1,024 at a time.
- The notifier reads only the incidents that have changed, and a new page overtakes a long delivery.
- A list of incidents holds only its page. One that reads thousands takes turns, yields, and ends with its caller.

**Tests.** `TestAStormOfIncidentsAsksFewQuestionsAtOnceAndHoldsUpNoLaterPage`, `TestAStormIsCommittedOnceInSmallCommandsWhoeverFalls` (seeded), `TestAPageDoesNotWaitBehindTheTicketsOfAStorm`, `TestThousandsOfIncidentsAreListedInOrder`.

**Cost.** Two new commands, of level 12. Only 32 of a window's incidents wait for their reasons, so the others' first alerts may have none.
While a storm's parts are applied, a reader sees some of that window's changes before others.
