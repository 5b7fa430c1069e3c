# How a collector holds its links

These were settled by argument and checked by the scripted aggregators in
`internal/collector/uplink`; no alternative was timed.

- **Goroutines.** The simulator hosts thousands of uplinks in a process. A link has
  one reader, and a writer only while it has something to write. Silence is noticed
  by the read deadline, so a healthy link needs no watcher.
- **Patience.** A dial counts as a link for 5 s before the next aggregator is tried
  as well, and a handshake gets 20 s. A whole fleet's handshakes take seconds of
  CPU, so giving up sooner would add to the queue that caused the delay.
- **Pace.** When a link is dialled was settled later, by [measurement](reconnection.md#one-link-first).
- **Moving back.** A stand-in is dropped only when the preferred aggregator has
  answered. Undecided reports are sent again on the new link.
- **Time.** A timestamp can only arrive late, so each link keeps the largest of its
  last four readings, and the clock follows the median link. It trails by the
  one-way delay. Adding half a round trip would win that back, and would close
  windows early on an asymmetric path.
- **Revisions** only grow, except after a restore from backup. An older one is
  believed once every aggregator heard from has named it for 30 s.
- **Accepting a change** first looked like an endpoint on the collector. But a line
  has 21 collectors, on loopback, whose names only an operator may see. So it is a
  command in the log, and reaches them in the assignment.
