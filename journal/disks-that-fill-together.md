# Disks that fill together

Windows are kept for ever by default, and every voter stores the same. So equal disks fill within minutes of each other, and each aggregator stopped at its first failed write. Nothing had warned, and to shorten the retention needs a log that can be written.

## The options

| option | why not |
| --- | --- |
| Drop the oldest windows | They are confirmed history. |
| A file of ballast, deleted when a write fails | The process has stopped by then. A service manager restarts it, and new windows use up the ballast before anybody has acted. It would also take its size from every trial and test. |
| Only warn | A warning that is missed still leaves no way out. |
| **Stop adding windows while some room is left** | Chosen. The cluster stays up, so it can page, serve a backup and take a command. |

Each voter tells the leader, in its heartbeats, that it is down to its reserve. The leader holds windows and refuses edits once no majority has more. To the collectors that is a stall of the disks, whose backlog they already keep.
Records expire only as new ones are added, so a new command, `Expire`, applies the retention without one.

## The warning

A share of the disk says nothing about days, and a large disk that others have nearly filled would warn for ever. So the warning goes by the trend of the free space, with floors in reserves for the time after a start.
The trend takes the slower half of its span, so that one large file is none, and the most that was free in each 10 minutes, so that compactions are none.

A level was first kept for two minutes after it was last earned. In a simulated month with a compaction every 7 minutes, it then rose 33 times. Now it stands until the disk is a fifth clear of it, and there is one warning and one page.

## On real disks

Three aggregators ran on `tmpfs`, with a storm on 200,000 lines in every window of 1 s. Each run had its two warnings, held with no process stopping, and then got `admin retain 20s`.

| disk | build | free after `retain` | then |
| --- | --- | --- | --- |
| 64 MiB | Only a flush | 15 MiB, as before | Still held. Write-ahead logs took 35 MiB. |
| 128 MiB | The same | From 28 to 42 MiB | Held again after 15 s. |
| 64 MiB | A compaction too, and smaller write-ahead logs | From 16 to 23 MiB | Held again after 30 s. Old entries took up to 32 MiB. |
| 64 MiB | Fewer old entries too | From 16 to 44 MiB | Windows went on, and had caught up after 30 s. |

So on a disk of under 512 MiB the store now keeps less of both. Larger disks are as before.

## What is left

- Windows whose late lists are open cannot expire. So a disk must have room for the backlog of a hold, which is a day of windows at most.
- A minority of small disks still fills up and stops, after its warnings.
- A voter that has stopped raises no alert. The others, or the shipped rules, say that it is down.
