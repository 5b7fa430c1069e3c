# A simulator that is cheap, and hard to fool

## Honest p-values without 42 million draws

A full-size window has 42 million p-values, of which one in a thousand is under the cut. Drawing them all would cost more
than the cluster that is being measured. Drawing only a list of lines that are "unusual" for everyone is cheap, but gets
the joint tail wrong, and the joint tail is what liars exploit.

So the shared error is split at a threshold. Lines above it are sampled by skipping, and each collector draws its own
error for them. For the rest, each collector samples only the tail of its own error that could still reach the cut. This
is exact: a test checks the single and joint tails against numerical integration. A window takes 58 ms
(`go test -bench . ./internal/sim/world`, 32-core shared virtual machine).

## Does the scorer have teeth?

With 10 of 21 collectors flooding, it gives a plain median with Benjamini-Hochberg a mean FDP of 22.5% and fails it. It
passes the same method without liars, and passes the default rule under every attack. Other tests give it replicas that
differ, defer, lose a window or break the chain.

## Wrong guesses

- Faults that were obvious to the generator were assumed to be clear to the collector's test. At first only 25% were: the
  test learnt real faults as noise, and got blinder with each. Making faults last three windows raised that to 60%, and a
  fix to the test to about 90%, with 99.9% under 1e-7. The scorer cannot see what the test said, so with metrics it
  demands an alert for every obvious fault, which is stricter than the promise. It does not count weak faults that
  happened to come out clear; with p-values it does, exactly.
- Killing the leader was assumed to be the hard failure. Its peers see the sockets close, and in a small demo the window
  took 47 ms at worst. Freezing it took 538 ms. Both are offered, and figures should say which they used.
- Scoring began at the first window after the fleet connected, which could be before the cluster's first. Now one window
  is decided before the score starts.
- The default fleet had 60 collectors. With 200 ms windows it and the aggregators used 86% of two cores, too close to
  falling behind. Thirty collectors need 7 a line in place of 9, which cut the fleet's share from 0.215 to 0.15 core-seconds a window.

## Leaving nothing behind

A parent-death signal exists only on Linux, is tied to a thread, and cannot remove a folder. Having each child watch a
pipe would put test plumbing in the aggregator, and a frozen child cannot watch anything. A shell that leads the children's
process group, and waits on a pipe from the parent, handles all of these, at the price of needing `/bin/sh`.

Ports are drawn from below the range used for outgoing connections. Otherwise one of a fleet's 36,000 connections could
take a killed aggregator's port before it restarts.

## Collectors that disagree

At first a line's honest collectors saw the same samples, and none was ever absent. That hid the cost of waiting for a line in doubt. With partial faults, `tardy` liars and
30% of 1,200 collectors lost, the waiting rule held a window for 10.1 s and left 13 faults neither alerted nor blind.

- The defaults are mild: 1% partial faults, and about 1% of collectors unwell. `--stragglers` stays off, since it delays every report and not just a few.
- Sensitivity scales only weak faults. A dead line is dead to every poller, and the scorer need not look at 42 million p-values to grade a storm.
- A storm is a bitmap, and its p-values are whole-number hashes. All reports of a varied storm on 2,000,000 lines take 0.33 core-seconds
  (`BenchmarkFullSizeStorm`). At 20,000,000 lines four fleet processes, of 3.7 GiB each, were never late.
- When 30% are lost, nearly every committee lacks some honest report, so "all honest reports came" would excuse nearly everything.
  A clear fault counts if a majority of its committee sent one. A test checks these grades against the rule itself.
