# Fold the epochs of old open windows

## The problem

A committee that is cut off keeps up to 8,730 windows open, and each window needs the lists of lines that it had. Each edit's epoch stayed in memory whole. So after 90 of them the cluster stopped waiting, and lost the committee's faults. At 1,000 edits a day, the promised day was about two hours.

## Options

| option | outcome |
| --- | --- |
| Read old epochs from the disk | Not built. Mergers have none, and a read starts from a checkpoint of the whole inventory. |
| Keep only the awaited committees' lists | Not built. A ranking needs the committee of every weak alert, and beside a dead committee any other can be awaited for its weak lines. |
| Keep some whole, and replay the stored differences | Not built. Mergers get outlines and not differences, so it would need two mechanisms. |
| Keep each epoch as its difference from the next, once it is older than the horizon | Chosen. One whole epoch serves all the edits before it, back to the last move. No stored format changes. |

## Measurements

`go test ./internal/model/state -run xxx -bench OpenEpochs`, at 2,000,000 lines and 12,000 collectors, on a busy machine (AMD EPYC). The figures for before are from 100 edits, and the others from 1,000.

| | edits of 1 line | edits of 20 lines |
| --- | --- | --- |
| Memory for each edit, before | 870 KiB | 1,640 KiB |
| Memory for each edit, now | 11 KiB | 18 KiB |
| Unfolding an epoch, in order | 0.5 ms | 2 ms |
| Unfolding one at random | 4 ms | 13 ms |
| A restart that loads 1,270 open epochs | 2 s | 5 s |

By those figures an edit in every window of a day takes under 160 MiB, where it would have taken up to 14 GiB.

On real processes, with three voters, three mergers and windows of 1 s, a committee was cut off for 640 windows that each had an edit. Before, 500 of the 638 that were judged lost faults. Now none did, and the addenda were final about 10 s after its return.

## What went wrong on the way

- A backup puts the epochs in use in place of a corrupt one. Folded ones were first stored with a later inventory, and the next difference then did not fit. A fold now keeps enough to give back the same bytes.
- A collector that was cut off names the list that it had then, and a committee forgets its lists after 90 windows. The collector then moved its reports to the present list, and lost the faults of lines that had been retired meanwhile. The old epoch is now asked too.
- That epoch was dropped as soon as its own windows ended, so from window 104 on two retired lines still lost their faults. Its fold now stays while later windows of its move are open.
- A liar could have had an epoch unfolded with each report. Reports now unfold ten a second at most, unless the cluster is waiting for their window.

## What is left

- The last epoch before each move stays whole. Moves are a warm-up apart, which is 40 windows unless an operator says otherwise.
- [Testing](late-lists-tested.md) then kept the list from before a cut through moves and restarts.
- The list of open epochs is stored with each command, at about 35 bytes for each.
