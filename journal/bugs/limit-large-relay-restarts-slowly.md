# A large relay restarts slowly

**Found by** a tester, as `limit-large-relay-restarts-slowly`. It is still open.

**How it showed.** With 3 million series, a relay listened again after 114 s, and its first poll took 46 s.

**Cause.** It replays every sample of its journal. Meanwhile each line passed for a stray and was searched for room, and garbage was collected at each 15% of growth.

**Part of a fix.** The last two are gone. One run then took 70 s and 30 s, on shared cores, so the case still shows. It would need to skip the samples that a later copy of the held values covers.
