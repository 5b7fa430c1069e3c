# Meanings, Kafka without a search, and shared grants: a second test

Each story was sent to the release and to the new build, first in simulated time. The main ones were then run on real processes, also across an upgrade.

## Faults that the release found, and that had come to read healthy

| story | cause | rule now |
| --- | --- | --- |
| A channel loses its lock, and its row reads 3.5 dB under id 0. A radio hops, and loses 20 dB. | A new id or frequency was a new series, which learnt the fault and replaced the old in 20 polls. | A new channel that is worse than all the earlier ones takes the lost one's baseline, and alerts. So does a row of zeros, which had been blind. |
| One of two targets that are polled in a random order fails. | They agreed, so they were taken for a modem's steps. 35 of 100 seeds read healthy, and none had in the release. | Levels take turns only while the line shows trouble: 0 of 100. |
| `link_up_vlan` or `loss_ratio_vlan` fails. | Its ending made it an identifier. | A word after an outcome or a unit is no identifier. |
| A light falls from exactly 0 dBm to another line's level. | See below. | Blind. |

**Wrong guesses on the two targets.** To part them once they disagree, with a copy of the baseline, left 16 of 100. To let only a warm series take turns left 9.
Some of those came from a fix of this test's own: a series that returned could replace the one that had replaced it. That now holds only for channels, where a radio that hopped back had been blind for good. Two channels that are reported in a random order still lose the fault in 1 of 100 seeds.

## Light at 0 dBm is no limit

Its two worlds do send the same samples, but blind is wrong in neither. So another line's level no longer clears it, and that code is gone.

    audit/scoreboard/compare BEFORE --quick --seed 43 '^light|^cable|^link'

| | cleared by another line | blind until accepted |
| --- | --- | --- |
| The time in which a fall from 0 reads healthy | 100% | 0% |
| False incidents after its repair | 48 | 0 |
| Blind lines in a million, of these kinds | 8.1 | 20.5 |

A module that begins to measure now needs one `accept`, as it did in the release, where it alerted.
`detect` on a file with no labels had skipped the rule altogether, since it reads what only a collector's samples set.

## Healthy feeds that had become blind

| two pollers with the same labels and times, every 10 s | blind, before | after |
| --- | --- | --- |
| A delay of 20 ms, with a deviation of 2 | 84% | 0% |
| RSRP, with 1.5 dB | 58% | 0% |
| A margin, with 0.5 dB | 21% | 0% |
| A delay with heavy spikes | 65% | 22% |
| A total that is read twice in its unit of time | 100% | 0% |

Two values may now differ by as much as they move from poll to poll. The baseline's own noise would not do: with rows that have times of their own, it is learnt from their mix.
Two readings of a total agree unless one is under the last poll's. Rows of a declared gauge are now found 100 ms apart too, where the bound had been 50 ms.

A second LTE carrier, a neighbour's cell and a Wi-Fi station had become due, and are now optional. Repeated writes blinded nothing. A modem that stops listing a channel is blind, as in the release.

## Cost

The new profiles made the look-up of an undeclared name up to 70% dearer, and it was made for each anchor. It is now remembered: 0.1 µs in place of the release's 53 µs, on a busy machine.

## Kafka

kcat wrote lz4 batches to kfake. `crc32` found its partitions. Across an upgrade with the release's `kafka.json`, a standing fault and one that began meanwhile alerted after one blind window.

- The logged flags came from recent records alone, so they left out the key of a silent subscription to states. To follow them would have hidden its faults. Keys in the past now count.
- A hash that picked only empty partitions, or numbers that the topic lacks, left every line blind with nothing in the log. Both now warn.
- A state that is 80 MiB deep reads healthy for over a minute after a first start. That is a known issue again.

## Sign-on

Dex 2.45.1 was built from its source, and run with real waits.

| | the release | now |
| --- | --- | --- |
| The first of two sessions | Ends after 5 minutes | Lasts |
| A removed person's sessions | Last | End after 10 minutes, if somebody else is served |

A session from before the upgrade still ends at a second sign-in, unless it has been checked since.

After a sign-out the console added `prompt=login` to a link that now has `prompt=consent`. A provider that heeds the first would not have asked who is next. The two are now one parameter.
