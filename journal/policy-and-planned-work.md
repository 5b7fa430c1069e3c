# The carrier's policy, and planned work

## The problem

Ten lines paged, and one line got a ticket at once, whoever they were. A hospital could not page, nor could a splitter of eight. A silence named one place for one time, so a firmware wave needed `--everything`, which also hid any cut.

## Further reasons to page

The rules run after lines have been grouped as ever. Run before, they would have opened an incident for each splitter of a dead node, only to merge them all. They look at every alerting line for which no page stands, so a splitter pages though its lines failed hours apart.

A share needs the number of lines with that label, and the inventory has no index of labels. An index would cost memory on every aggregator, for something that is asked a few times a day. So the leader reads the labels once a group has enough lines down, and keeps the answer for 5 minutes. Lines that are off are left out of the share, or a splitter cut at night would fall short of it.

## Holding a line

`ticket_after` and `--up-to` both say that a line must be down for a while first.

| option | result |
| --- | --- |
| Open the incident, and hold its alert back | Not built. The list of incidents would still fill with reboots. |
| For `--up-to`, mute the incident and release it later | Not built. Muting goes by silences, and this goes by each line's age. One incident of a wave has lines of every age, and all the rules for a silence's end would have needed a second case. |
| **Give the line no incident until its time is up** | Chosen. One list of onsets serves both. |

Such a line stays loose, so a held ticket delays no port's page. But loose lines are what a surge counts, and each would have counted again in every window. They now count towards the usual rate once, and towards a surge for 5 minutes.

The onsets are not in the log. Storing them would write a command for every reboot. A new leader finds up to 5 minutes of each in the windows that it recalls, so it errs towards waiting longer.

## Silences that recur

One is stored, and stands for all its times. Code that asks what is in force gets the present time as a plain silence, so muting and its release did not change. The other option was for the leader to add a silence each day, which an outage at that moment would have skipped.

A label is looked up, so a nightly silence follows the inventory. A list is stored as packed ids.
