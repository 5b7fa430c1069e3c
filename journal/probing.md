# How a collector probes

**Problem.** Each collector needed a poller, and Prometheus with the blackbox exporter cost many times what the collector did.
The aim was 3,500 lines at a probe a second in 5% of a core and 40 MiB.

All figures are from `go run ./lab/probing cost`, one run each, on a 32-core shared virtual machine with a load of 35 to 60.
The targets are behind a veth pair, so the kernel does the target's work inside the sender's system call, and the sender is charged for it.
[docs/collectors.md](../docs/collectors.md#cost) has the current figures.

| design | CPU, of one core | memory |
| --- | --- | --- |
| `prometheus-community/pro-bing` 0.9.1, one pinger for each line, and no collector at all | 96% | 103 MiB |
| One socket read in rounds, through the wrappers of `x/sys/unix` and `x/net/icmp` | 9.3 and 10.5% | 33 MiB |
| The same with direct `sendto` and `recvmmsg`, and one packet reused (chosen) | 6.7% | 33 MiB |

pro-bing has a socket and its own goroutines for each target. It was tried in a short program, which is not kept, so as not to depend on it.
In the second design's profile, receiving took 1.4 points, since `unix.Recvmsg` makes a second system call for each address that it
decodes. It takes 0.5 now. The rest of the gain is garbage and scheduling. What is left is mostly `sendto`: 4.4 points, or 12 µs a probe.

`sendmmsg` was not built. A batch has one time of sending, so the last probe of 64 would read 0.8 ms slow.

On an idle machine of the same kind, three runs each of 30 s, the second design took 10.5% (10.2 to 11.2) and the third 6.5% (6.4 to 6.6).
The floor there was about 5.2%, so **the aim of 5% is missed**: on this rig, sending alone takes that much. A real network card was not measured.
Prometheus and blackbox took 2.8 ms a probe, where the collector takes 0.02.

**A wrong guess.** The first "floor" was a plain Go loop of `Sendto` and `Read`. It took 7.2%, more than the finished collector.
The floor now only sends.

## Whose outage is it?

A collector that is cut off loses every probe, and so does one whose lines have all failed. A rule on the share of lost probes cannot
tell them apart: it either raises 3,500 faults or hides the worst outage. So a loss counts only with other evidence that the network worked:
an answer from any line or, failing that, a link on the interface and answers from the machines of a majority of the aggregators. That check runs only while nothing answers.

The first rule was content with any one of three owners. An audit on separate machines cut off a host together with one aggregator, and its
collectors blamed all their lines: with two liars in a committee of five, 38 false alerts in one window and 74 false late alerts.
Only one side of a partition can hold a majority, so that is the rule now.

| rule | a collector cut off with one or two of five | two of five down | connections a check |
| --- | --- | --- | --- |
| Any of three owners | blames its lines | works | 3 |
| An aggregator says that it has a leader (not built) | right once it notices | works, but blind in elections and whenever three are stopped | a request each |
| A majority, asking all (not built) | right | works | 5 |
| A majority, asking the last one that answered, and the rest after 0.2 s (chosen) | right | works | 3, and 5 when that majority fails |

A collector whose lines are all silent checks once a second at the default rate. If all 12,000 do, each of five aggregators gets 7,200 connections
a second, as before, or 12,000 with two down. They carry no TLS. These are counts, and the load was not measured.

While most aggregators are out, a loss still counts if any line answers during its wait, or if the machines are up and refuse. If most machines are silent and so is
every line, a real outage looks just like a partition. The lines are then blind, and an outage that lasts is found once a majority is back.
A collector that is cut off together with one of its own lines still blames the rest, since that looks like an outage of all lines but one.

If probes and reports use different networks, and the first fails beyond the interface, the collector does report faults. Its committee outvotes it.

## Not probing faster after a loss

The stated null says how long a healthy burst lasts, in seconds. Probes that are closer together then tell little more: after a loss, a second
of further silence has a chance of 2.8% at one probe a second, and 2.1% at two. So the rate is fixed, which also keeps it easy to state.

A dead line therefore reaches Alertmanager after a median of 11 to 12 s, and **the aim of 10 s is missed** under the default null: about six
lost probes, a second's wait for the last, and half a window. Two probes a second with `burst: 100ms` gave 8.0 and 8.1 s. That is a claim about
the operator's lines, so it is not the default. A shorter wait would gain under a second, and call slow answers lost.

## Through Prometheus and blackbox

A dead line at first took only 7.0 s that way. That was a wrong answer: the exporter gives a failed probe's timeout as its
duration, so any two lost probes in a row read as a gross delay, with p near 1e-22. The test now drops those durations.

With `--lag 2s`, `quorvet detect` on the samples that Prometheus had stored gave the collector's own p-value in all 351 windows of faulty lines
that were compared (`go run ./lab/probing onset prometheus loss --lag 2s --lines 16`, and the other two faults). With no lag it did in 352 of 501,
since a sample that arrives after its close counts in the next window.
