# Testing who decides a page

A second reader ran [the tracker's pages](one-place-decides-a-page.md) and [their ends](ends-that-alertmanager-drops.md) on real processes, with Alertmanager 0.25 and Chromium.

## Causes

Sixteen nodes each had another story after an acknowledgement, half of them across a change of leader. Four missed their page, and two paged for nothing.

| what went wrong | rule now |
| --- | --- |
| A cut hid while over a quarter of the lines still had no power (three stories). | Half of a sample will do, if almost all had given one reason and it stands for ten lines. |
| A cut hid if half the dying gasps had been lost. | It is news when one of two mixed codes has gone. While both last, a sample must be nearly alike. |
| Loss of 80%, 90% and 70% paged three more times. | Tens where none are expected are no code, nor is anything expected to be 32 or more. |

All of them then came out right. In simulation, 192 lines lost power for 20 minutes and then one port was cut, on 40 new seeds for each row:

| gasps lost | cuts found, before and after | false pages, before and after |
| --- | --- | --- |
| 5% | 40, 40 | 0, 0 |
| 15% | 40, 39 | 0, 1 |
| 25% | 38, 39 | 0, 1 |
| 40% | 31, 40 | 2, 0 |
| 60% | 6, 38 | 2, 0 |

On the seeds used for tuning, the rule for a code that has gone left 6 false pages at 40%. Asking more of a mixed sample removed those.
To remember each line's reason was not tried: a new leader would forget them, and a large incident has few lines asked twice. So a few cut lines among many without power stay a known issue.

## A repair within a short outage

The tracker now reads the late alerts of an outage afterwards, and gives a new onset to lines that were well for six windows. The usual rules do the rest.
On three real aggregators, a port that failed again paged, and one that stayed down did not. The build before paged for neither.

| option | result |
| --- | --- |
| Take every window without an alert for a repair | Not tried: each restart of the collectors with the aggregators would repeat every taken page. |
| Trust only complete lists | One dead committee leaves them all incomplete. So a second look, 30 windows later, also trusts lines that have any late alert. |

Each look reads at most 28 windows, and only if some fault is critical. Its cost in a storm was not measured.

## A blind port after silenced work

Its page had been seen to come four windows late after an outage. The wait for returning collectors began again with each missed window, so one a minute put the page off for good. The former release paged.
Published windows now add up. The one wait stays, since a finished job also reads blind until its collectors are back.

## A route that is muted beside another

The other route must hear of an end at once. So the page fires for 15 s and ends again, when a route that had heard it is no longer muted. A real pager got its end 17 s after its muted minutes, and none from the build before.
The other route hears that too, which is a known issue. A receiver without `send_resolved` causes none of this.

## The rest

- Two upgrades from the last release, after a clean stop and a kill, had open, acknowledged, blind and silenced incidents. Each overrun paged once, finished work did not, and every alert ended.
- After a restore, a power cut that had become a cut fibre paged again, but kept its dying gasp as its reason. The next survey now corrects that, a few windows after the page.
- The console kept a moved port's incident in its place, marked retired lines, and put exact matches first.
- The outside audit wanted a ticket for finished work, and the manual promises none. The rule now excuses an incident that has had no alert since its silence, while it recovers. One that has had an alert must keep it.
- One of the two limits was none. Alertmanager's `/metrics` counts failed notifications, so it can tell those worlds apart. That is a known issue again.
