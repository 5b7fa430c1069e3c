# The record check, repeated after the fixes

A model ran `audit/outside` on 05818863, with the mixes and rules of [the fourth test](record-fourth-test.md) and new seeds. Each run had one core, which it shared with the full CI.

| seed | faults | result |
| --- | --- | --- |
| 4101 | Power cuts, wrong clocks, frozen disks, storms, limited modems and new addresses | No rule broke. |
| 4102 | Mergers, restores, quarantines and collectors' clocks | No rule broke. |
| 4103 | Full, empty and old disks, long outages and retention | [A false page after a freeze](bugs/freeze-pages-as-not-tracking.md), since fixed. |
| 4104 | An upgrade from 0.5.0 and rotations, in storms | No rule broke. |
| 4105 | The default mix on five voters | "Pages follow incidents" broke: see below. |
| 4106 | `storm.py`: 50,000 lines through an outage of 150 s | No verdict. An addendum was still open after 400 s, and the run's folder was not kept. On four cores of its own it passed. |

With seed 4105, Alertmanager lacked the tickets of two one-line incidents that were recovering. Both had opened under silences, and had been silenced again.
The first was already repaired when its silence ended, for which the manual promises no alert, and the rule does not know that. The second lost its ticket as it was repaired, which is not explained. The rule is unchanged.

Twenty simulated hours on 9eee0517, from seed 4400000, broke no promise. They had 350,102 clear faults, and a mean FDP of 0.24%.

The first five ran again on 85e62047, which has the last fix:

| seed | result |
| --- | --- |
| 4101 | No rule broke. |
| 4102 | Broken: A10 A11 a follower gets the addenda: 1 of 313; A9 history: 7 of 70560. |
| 4103 | No rule broke. |
| 4104 | No rule broke. |
| 4105 | No rule broke. |

With seed 4102, one window's addendum gained seven alerts 6 to 10 s after a backup, and that backup was then restored. The follower had six of them before the disks were lost.
The manual says that a restore loses those, and the two rules do not allow for it. They are unchanged.
