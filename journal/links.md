# Serving 7,200 links on two cores

## The problem

With one copy of each report, an aggregator on a virtual machine used as much CPU as before. In a profile, reading reports was 13%. Go's scheduler and its monitor thread were 47%: the process was woken
for each ping, and again for each Status a second later, and a wake-up costs a virtual machine far more than the work.

## What we did

| change | why | effect |
| --- | --- | --- |
| Spare links ping once a minute and not every 15 s, when the first link answers | The whole fleet's pings come together. | With the next row: about 0.85 to 0.49 core-seconds a window on one aggregator. The first figure includes the readers' start. |
| One timer for all Statuses that fall due within 0.2 s, and none with a list of faulty lines on a spare link | One wake-up for 2,400 writes. | See above. |
| Our own epoll loop, with a pause of 1 ms between batches | No goroutine for an idle link, no second read that finds nothing, and a peer's heartbeat never queues behind a rush. | 38 MB of stacks less. Its CPU gain was not measured apart; the trial behind the design put it at a quarter of the reading. |
| The garbage collector's headroom is 15% between windows, and 150% around a close | Most of the heap is links and names. | It replaced a forced collection in mid-window. |

## Options that we dropped

- No acknowledgement in most windows. A standby's request covers a silent owner, but not a collector whose three owners are all out of its reach. Failover comes before CPU.
- Watching our epoll descriptor through Go's poller. Each packet would still wake Go's own thread.
- Keying events by file descriptor. One that is closed and reused between the wait and the dispatch would mark a new link as ended, so they carry a serial number.
