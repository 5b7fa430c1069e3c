# The manual, read afresh

The README and the guide were followed before any code was read, in network namespaces on one machine, with a real Alertmanager.
Plain processes stood in for `ssh`, the package and systemd. The guide was run as far as its first page.

| step | result |
| --- | --- |
| The README's two lines, of which one is unplugged | A ticket, as shown |
| The guide's pilot, a rolling restart, and 12 lines unplugged | A page within 30 s. After `ack`, one alert was left. |
| `demo` alone on one core | It found all 283 clear faults. |
| `demo` at a low priority, on one core with both clusters | It found 88% of 362. Of the rest, 29 were overdue and 14 never alerted. None read healthy. This was not traced. |

No step failed. These words came before their meanings: window, ticket, page, committee, voter, OLT, ONU and tolerance. Promise 5 had "cut off" beside "cutoff", and promise 7 seemed to cover a cluster on one site.

## The guarantees, against those of 0.6.0

The eight promises are as strong as they were. The rewrite had lost how a source that feeds some of a committee is weighed, and the limit on collectors of 0.4.0. Both are back.

An overdue late list of 500,000 lines had come to wait for absent collectors, where it used to end without them. It ends without them again.

Three collectors of 0.4.0 probed two lines, at windows of 2 s. One line died, and one collector then lost its disk.
Once aggregators no longer knew their frame of kind 8, each lost its link six or seven times in under a minute. With that frame, or with an aggregator of 0.6.0, none did. The line alerted in all three runs.

A second reader asked for the frame of 0.4.0's collectors to be restored, with its test. It stays out. The aim is to serve only the last release's collectors, and to delete what serves older ones. The changelog has the step.
