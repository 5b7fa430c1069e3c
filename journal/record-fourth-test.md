# The fourth test of clients' records

Real programs ran under [the outside load](../audit/outside/README.md), on three cores of a busy machine, with seeds 4000 to 4015.
`load.py` ran 12 times: 4,624 windows and 439 faults. Seven runs had a327eeb4, and five had one or both of the fixes below.
They had power cuts, wrong clocks, full, frozen, old and empty disks, lossy and narrow links, mergers, restores, rotations and an upgrade from 0.5.0. Eight had storms, and three had lossy modems.

`storm.py` ran twice, on 40,000 and 50,000 lines, through a cut of 200 s and an outage of 150 s. No clear or weak fault was lost. Whether the backlog passed its budget was not measured.
`members.py` and `views.py` each passed once.

## New rules

- Liars add no strength to an alert, and blind no healthy line.
- A missed window has every weak fault that may join its other alerts.
- A repaired line stops alerting, and lasting loss does not read healthy.
- Open incidents hold the lines that are down, and a storm makes one critical.

One old rule was wrong. It owed an incident for a single weak alert, on a line that only one honest member had been fed. It now asks that most were fed.

## Finds

Each was shown by a script of its own, and passed with its trigger left out.

- [One delayed packet misdated all the faults of an outage](bugs/late-status-misdates-an-outage.md). It came with a fix after 0.5.0, and is fixed.
- [Collectors that woke in an outage misdated every fault](bugs/suspended-collector-misdates-faults.md). It is fixed.
- [Collectors that restart in an outage with fast clocks lose its samples](bugs/clocks-ahead-lose-an-outages-samples.md). It is open.

## Alarms with no proven cause

- With seed 4000, two clear faults were blind for one window. A member had restarted in an outage after its clock was changed, and had moved its reports. That fits a known issue, and also the first find.
- With seeds 4000 and 4001, four calm sets took 3.0 to 4.2 s. Five runs then shared the three cores.

## Leads

- In runs that often stop probers, a fifth to nine tenths of dead probed lines' windows were only blind. The checker does not tell which of those were needless.
- Live sets sometimes lacked a weak fault, and read healthy, also with no failure near. They were probably decided before the last honest report.
- A limited modem with 40% loss read healthy for four windows, about a minute after its collectors' power cut.

## Not tried

Links with a fixed delay, since the kernel had no `netem`. A real suspension, and committees of over seven.
