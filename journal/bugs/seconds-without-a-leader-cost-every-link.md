# Seconds without a leader cost mergers every link (K57)

**Found by** a run on separate machines.

**How it showed.** At 20 million lines, relinking after a slow election took 25 s, and the next set left 11 million lines undecided.

**Cause.** An aggregator that has no leader for 3 s must send its collectors away, since it cannot tell whether it alone is cut off. It did so by closing their connections, so the whole fleet shook hands again.

**Fix.** The link ends as before, but both ends keep the connection. The aggregator calls its collectors back when it takes reports again, and a new link opens on the old connection. Keeping the link itself was rejected: a collector must still look elsewhere, and all that follows a return is tied to a link's opening.

**Test.** `TestAnOutageCostsNoLinkAHandshake` fails without it.

**Cost.** One new kind of frame. An older build at either end hangs up, as before. During an outage an aggregator sends each collector a small frame every 2.5 s. After 2 minutes the connection ends.
