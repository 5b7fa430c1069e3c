# Naming liars without letting them frame anyone

**Problem.** With 10 liars among 21, the liars and any one honest collector are a majority. Honest collectors disagree about
weak faults, so liars can always arrange for a majority to contradict a chosen one somewhere.

**Options.** The first two were rejected by calculation. They are now `--rival count` and `--rival median` in lab/incidents, and
[suspects-polling.md](suspects-polling.md) has their figures.

1. Count the lines on which a collector contradicts the majority. For a 5-sigma fault and independent collectors, one says
   p ≤ 1e-12 while a peer passes the line in about 0.5% of windows. A committee with a hundred such lines frames its members.
2. Compare that count with the committee's median count. Liars can back every line except those that the victim listed and
   one chosen peer did not. That takes the median to zero, and leaves the victim's count high.
3. Scale each limit by the median number of lines that members list. A collector's own list is the one thing that liars cannot
   change, so that median is never below the least honest one, and it grows with the number of weak faults.

**Chosen: 3,** with five windows in thirty needed for a name. Hiding has two grades, since a narrow majority at 1e-12 may rest
on one honest report: it takes 15 windows, unless the majority is at 1e-18 or holds several honest collectors.
The constants came from tail estimates, and were not changed after the first run. docs/incidents.md has the results.

**Left out.** A hider also lists too few chance outliers, which would expose it with no fault to hide. But so would an honest
collector with a more cautious test, so that is no charge.

**Slow polls.** Each collector has its own poller, so with a poll every few minutes they learn of a fault at different times. With 21
random phases, a fault on two lines named honest collectors as hiders in 10 trials of 10 at 2 minutes, and at 5; in none at 30 or 60 s.

1. Ask for 25 windows rather than 5. Not built: hiders would be named only under faults that last that long.
2. Have reports carry their polling interval. Not built: it changes the wire format.
3. Notice that a line's majority formed gradually, and charge nobody on it until the count has stood for 30 windows. Chosen.

I took that for the whole fix. With a phase for each line as well, a fault on 40 or 170 lines then named nearly all 21 as flooders: each is ahead
of the majority somewhere. So that limit now grows with how far ahead a typical member is. `TestPollingSeldomIsNotLying` covers both.
A collector that polls all its lines at once, and first, still looks like a flooder in a large fault. At that moment nothing tells them apart.
Over 600 trials on another seed (polls of 30 s to 5 minutes, 1 to 170 lines), one still named one honest collector.

Option 3 has since been replaced: see [suspects-hindsight.md](suspects-hindsight.md).
