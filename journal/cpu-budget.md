# Bounding what a collector can cost

## The problem

The limits on a collector counted requests, and not what they cost. A liar could send each aggregator 56 valid JSON reports of 8 KB a window.
With 120 liars of 1,200, on 200,000 lines and five aggregators of 2 cores, a window took 1.36 s at the median instead of 0.03 s.
Parsing filled both cores, and the reports and the log's heartbeats queued behind it.

## The options

| option | why not, or what it gave |
| --- | --- |
| Lower the count of requests | Not enough. One largest JSON report from each of 1,200 liars is still seconds of parsing. It also leaves out what never reaches a handler: HTTP/2 frames, tiny TLS records, changes of keys, single bytes. |
| Skip a body that was seen before | A liar changes one byte. |
| Parse one report at a time | Large reports had that. Honest ones then wait behind 1,200 liars', and reading is not covered. |
| Run extra work only when a core is idle | It needs no prices, but depends on the scheduler's counters, so it cannot be tested in simulated time. |
| Price all work at the connection; beyond an allowance, wait for a shared budget, least used first (chosen) | The same attack takes 0.04 s. |

Only the last was built. The others were set aside by the reasoning above.

## What each part gained

Full size is 2,000,000 lines and 12,000 collectors, of which 1,200 lie. All runs were on one 32-core machine that other work shared, so each has its load.
The rows with fixed prices are on the old window path, and the others on the rebuilt one, so the gain is not the budget's alone.

| build | attack | load | p50, worst | elections |
| --- | --- | --- | --- | --- |
| fixed prices | `json` | 33 | 2.0 s, 3.6 s | 0 |
| fixed prices | `bigjson` | 72 | a window was missing | not counted |
| fixed prices | `connect` | 34 | 0.73 s, 1.4 s | 0 |
| overruns charged, handshakes priced | `bigjson` | 54 | 0.25 s, 0.47 s | 0 |
| the same | `connect` | 52 to 80 | 0.22 s, 0.42 s | 0 |
| the same | `json` | 70 to 80 | 1.1 s, 4.8 s | 1 |
| the same | `json` | 28 | 0.07 s, 0.17 s | 0 |
| the same | `early`, as a control | 45 | 0.06 s, 0.16 s | 0 |

Runs were 5 to 8 windows, too few for a p99. The two `json` rows differ in the machine's load. The budget leaves an aggregator more than half of its cores
only if it really has them. The attack still costs each aggregator about one core, all the time.

## Wrong guesses

- We priced parsing at 30 ns a byte. With a million names each lookup misses the cache, and one aggregator under `bigjson` used 1.8 cores where the budget allowed 0.8.
  Parsing is now timed, and an overrun is charged afterwards. Under `json` one aggregator then used 1.0 core, handshakes and garbage included.
- Handshakes had their own lanes, so we left them out. The lanes can use both cores. Handshakes now share the budget while a window is being decided, and not otherwise, so a start is no slower.
- The first simulated liars wrote a whole volley at once, in the processes of the honest collectors, and so delayed those. They now keep two requests on their way.

Writes never wait, since they hold locks. The connection's next read pays for them.
