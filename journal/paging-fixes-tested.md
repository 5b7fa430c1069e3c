# The fixes of pages, Kafka's clocks and undone configs, tested

Commits c6ccf2ed, 695890a3 and 94776dec ran as processes with windows of 1 s, and were compared with programs from before them. Pages were judged at a real Alertmanager's receiver. The broker was kfake.

## Found

- [Kept Kafka states came back by their dates](bugs/kept-kafka-states-come-back-by-date.md). That part of 695890a3 is undone.
- [An undone tolerance missed a second fall](bugs/undo-misses-a-fall-after-accept-after.md). 94776dec is mended for gauges, and partly undone for errors and traffic.
- [One modem after silenced work pages in an outage](bugs/one-modem-after-work-pages-in-an-outage.md). It is older, but c6ccf2ed widened it. It is open.

## What held

In an outage, these paged once: work that outlasted its silence, with 0, 3 or 12 lines left; a second failure after the silence; and a port of which half was repaired, or had failed first.
These did not page: work that ended in time, nine lines, and two groups of six at different times.
The first Kafka stories, with clocks an hour fast and an hour slow, still end rightly after the undo.
The three commits weakened no test and no promise, and add no `TestLimit`.

## Not settled

- `oncall.py --seed 90118 --seconds 600 --faults outage,outage,leader,collectors` passed.
- `oncall.py --seed 90117 --seconds 600 --managers 2` failed. It missed no page, but two rang again for 10 s, within 2 s of their ends and 52 s after an Alertmanager's restart. The README lists a like sighting. The times fit the second Alertmanager sending what it had gathered before its 5 s wait for its peer. That was not proved.
- In both runs, lines that had failed again and again were blind for about 10 minutes after their repair, and their incidents stayed open.
- A device's clock was an hour fast while the collectors were down, and was set while they guessed the time. Its dead link alerted, and its repaired link stayed blind. With a327eeb4 the dead one was blind, and the other healthy. This ran once.
