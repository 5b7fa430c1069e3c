# Tens of thousands of incidents at once

**Problem.** 8,000 new incidents deposed every leader. See [the bug](bugs/scale-thousands-of-incidents-depose-leaders.md). The aim was 50,000 with no election, within the stated memory.

All runs had three voters with one core each, on a machine that was busy with other work, and a real Alertmanager that shared a fourth core with the reporters.
A node was cut in another region 30 s after the storm. Each row is one run.

| build | lines | incidents | elections | the cut's page | most memory, of that allowed |
| --- | --- | --- | --- | --- | --- |
| The queue of errands alone | 2 million | 8,000 tickets | 0 | 2.9 s | 535 of 628 MiB |
| The same | 5 million | 50,000 tickets | 1 | 81 s | 1,444 of 972 MiB |
| With parts, the ledger and overtaking | 5 million | 50,000 tickets | 0 | 7.1 s | 907 of 972 MiB |
| The same | 2 million | 50,000 pages, by a rule for single lines | Not counted | None in 100 s | Not read |
| With an index of the rule's pages | 2 million | The same | 1 | 21 s | 739 of 628 MiB |

With 2 million lines, 50,000 faulty cabinets of 32 lines become one incident. So that size needed either more lines or the rule.

## The queue

Each lane has its own workers, so a page's reason never waits for a ticket's. The newest errand goes first, so a later fault does not wait behind the storm.
At first every errand waited for a set that was due. That held back the evidence of a single late alert for as long as a window was gathered, which a test caught. Now only those that had to queue wait.

## The command

| option | outcome |
| --- | --- |
| Send the one `Track` in pieces, and assemble it | Tried: the second row. The assembly is still one step, and a window's record took 5.9 s. |
| Several ordinary `Track`s, of which the first moves the window on | Not built. A leader that fell between them would lose the rest. |
| The same, with the window moved on by the last | Not built. The next leader would take the window again on half of its changes, and events would name the wrong window. |
| Store all parts, and then apply them one by one | Chosen. Any leader can finish, and the outcome is the same whoever falls. It writes the changes twice. |

## The notifier

It decoded every incident and the whole outbox twice for each event, which was most of its time. It now keeps them, and the store tells it which incidents were saved.
Its many maps are keyed by shared labels of 8 bytes, and not 144.

## What is left

[Later work](a-storms-way-to-its-pages.md) took up what follows. The last row misses the aim. The leader holds each incident three times: in the tracker, in the window's changes and in the notifier. Near its limit it spends a fifth of its time collecting garbage.
The notifier still plans every notice at each event, and sends every alert again every 15 s. And the tracker takes a rule's lines out of a scattered incident one by one, which took 9 s.
