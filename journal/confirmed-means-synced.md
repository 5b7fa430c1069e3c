# A write is confirmed only once it is synced

**Problem.** A disk that took over 0.5 s, or failed, had writes confirmed without it. After a failed sync the log wrote on into the same file, whose later pages could then not be read. Sums of deltas were confirmed and never logged. And after a stop of over a minute, confirmed samples were dropped as late.

**The answer to a slow disk** is 503 after 2 s, and at once while a sync is overdue. The samples are tested either way.

| option | result |
| --- | --- |
| Answer 202 | Pollers take any 2xx for success. |
| Answer 503, and take the repeat as a new write | It needs a sync of its own, so a disk that always takes over 2 s would refuse it for ever. |
| Remember the refused write by its hash, and have the repeat wait for the first sync | Chosen. With syncs of 1, 5 and 40 s, the write is confirmed within a second of its sync, and taken once. |

Samples with no timestamps keep the time of their first attempt. The next poll may have the same bytes, so that holds for only 5 s.
A failed file is ended, and the next samples begin another. To write the failed samples again was dropped: the poller has them, and a failing disk would get the whole backlog in every round.

**The price.** A poller of single samples waits for each sync again, and one that keeps its writes in order falls behind a disk that fails. That collector is then blind, which its committee bears.
On a real process with every sync delayed by 3.5 s, a write got 503, 503 and 204, and was counted once.

**The open window.** A start tests the samples that are too old for its first window as their own windows, and reports only their clear faults, since it saw just a part of each. Until then it leaves an aggregator's question about a missing report unanswered, or the cluster would stop waiting.
A change of state is in another log, which does not say which windows were reported. So it leaves an empty file in the samples' folder.
A link that was down just before a `kill -9` was in its window's addendum after a stop of 90 s.
