# A state that is still sought

A link that went down before any collector had read its topic was judged by its counters until the past had been read back to that record, at 1 MiB/s. It read healthy meanwhile.
Reading faster only moves the depth at which that happens, so a line is now blind while its state is sought. A clear fault in its other metrics still alerts.

The price is paid by lines that have no state at all, on a feed that suggests one: they cannot read healthy until their partitions have been read to the start.
The first version had no memory, so it would have charged that after every restart, move and upgrade. Now a line is sought once:

- The mark is saved, and a line from an older save has none.
- A line that comes with anchors is not sought, since those already say which states to wait for.

**What failed.** Ending the search when the state's record was read left four healthy windows before the alert, with 80 MiB of records after it.
States are only handed over when their stretch ends, so the search now lasts until then. That line is blind for 16 windows, and then alerts.

**What is left.** The first window can read healthy, since the collector has not yet seen that states are lacking. From reading the code, a line that moves while it is sought, with anchors of its counters alone, is not sought again.
