# Slow pollers

**Problem.** Three faults had one root: the collector took a minute for the longest that anything takes.

- Prometheus stamps a scrape's start. A walk of 81 s had every sample dropped as late, and a cut was missed. With a real Prometheus and the fix, it paged 141 s after the cut.
- Telegraf stamps a walk's end. With 21 pollers on one device a walk took about 7 minutes, and a cut read healthy. Telegraf itself was not to be had, so a test plays that timing. It read healthy for 48 windows.
- `backtest` began with a false page for blind lines in 16 of 24 made-up recordings, at polls of 30 s to 15 minutes. A simulated cluster did the same in 3 of 4.

**Old samples.** A series' newest sample now counts within one and a half of its intervals, since no newer one can exist. A backlog and a wrong clock give samples that are older than that. The interval comes from the stamps of dropped samples too, or a slow walk could never show it.

| option | why not |
| --- | --- |
| Raise the minute for all | A backlog would pass for the present. The offsets of waiting samples would also get coarser than a millisecond divides, so a sample at a window's start would fall before it. |
| Date an old sample by its arrival | A counter's rate needs true times, and a repeated write would count twice. |

Offsets had a spare bit. Its range now holds milliseconds before the minute, so nothing changes for other samples.

**Overload.** A walk that is stamped at its end shows only in the gap before it. A poll after a gap of over two minutes and three intervals now alerts, but passes no line. The cut above is blind, and then alerts. To do so after any missed poll would triple the blind time that a lost poll costs, by reckoning, so it was not tried.
Once such walks keep a pace, nothing tells them from quick polls that are far apart. A test builds both worlds.

**False pages.** There were two causes. A link's first poll gives one verdict, and none follows until the second shows the interval, so the line seemed to have been lost. And a line counted as warming up for only 32 windows after its first poll, and not at all before it.

The first try counted a line as measured only after two verdicts in a row. A test of the tracker rightly wants a page for lines that each worked for one window. The tracker gets the same windows in both cases, so it now asks the collectors whether such lines are warming up.
A first poll's successor is awaited for 22 minutes. No recording and no cluster of the above now pages. The price is that a new region whose poller sends once and stops pages after that time, and not after 5 minutes.

**The scoreboard** feeds the test directly, so it sees none of these rules. On seed 23, no row differed.
