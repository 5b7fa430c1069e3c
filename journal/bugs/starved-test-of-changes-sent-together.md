# A test of changes that are sent together depended on the machine's speed

**Found by** the full CI, in its lane for races.

**How it showed.** One of `TestChangesSentTogetherAreAllMade`'s twelve notes got the 503 for a request that may have been held up. The test took 1.8 s.

**Cause.** A change with no position is sent back once it is a second old. The test did not allow for that, and its lane yields to the others. That this request took a second is inferred: it was not timed.

**Fix.** The test sends a note again only after that refusal, and only if the attempt really took a second. A quicker refusal still fails it, and it still wants exactly twelve notes.

**Cost.** None.
