# Placement depends on the order of changes

Found by the reviewer of the promises. The brief assigns each line "by a deterministic hash".

**How it shows.** Two clusters have one key, one roster and one inventory, but got their lines in other steps. Most lines have other committees in the two.

**What holds.** Every draw comes from HMAC-SHA256 of the key, so the same key, lists and changes give the same table, byte for byte: `TestTheKeyAndTheChangesFixThePlacement`.
The table is in the log, so all aggregators agree on it, and no collector chooses its lines. No alert depends on which order it was.

**Why it stays.** A hash of the present lists alone would break three things that keep alerts right:

- A line must stay with its collectors until its baselines are handed over, or its fault is lost. That depends on when it failed.
- Seats change a few at a time, so that a majority always knows each line. A hash changes them all at once.
- A liar that leaves and returns must not get a new draw, and an evacuated committee must not get its lines back. Both depend on the past.

Hashing only the new lines would still leave those, and give up even loads. So the table cannot be worked out from the key and today's lists: `TestKnownIssuePlacementDependsOnTheOrderOfChanges`.
