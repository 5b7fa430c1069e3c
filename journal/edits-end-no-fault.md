# Edits that end no fault and undo no newer edit

These options were weighed by reasoning. Only those in bold were built.

**A renamed device.** A window's bytes never change, and they are rendered from the lines' present names. So a line's id cannot get another name.

| option | why not, or what it gives |
| --- | --- |
| A new id that inherits the fault | Incidents, history, silences and collectors' baselines all follow a returning line by its name. Each would need a second link. |
| Keep the old name for good | It loses nothing, but pollers and engineers use the new one. |
| **Keep the old name while the line is faulty, and then replace the line** | The incident runs to its repair. The new line gets all the facts, and `former_name` leads to its history. It is learnt anew. |

A name counts before an object's id. When a dead modem is replaced, the old device is renamed and a new one takes its name: that is the same line, and its repair must show.

**An old export.**

| option | why not, or what it gives |
| --- | --- |
| The log's position in the file | Only addresses have a revision. Two exports of one inventory would differ, and a position means nothing after a restore. |
| Leave the newer values alone, and say so | Putting back an old file is the documented way to undo an edit. |
| **A hash of each row as it was, and a risk if the line has changed** | It needs no stored state. It also shows a name that a spreadsheet has turned into a date. A change goes unseen once in 16 million. |

**An address that is leased again to the line that had it.** Letting any put of a displaced line's address take it back would serve a feed of lease events.
But a feed that sends all its records in batches would then hand the address to and fro, and the dead line would read healthy half the time. The edit must say when the lease began, [as it now can](bugs/leases-had-no-start.md).
