# A place's repair needs witnesses

**Problem.** A place's ticket ended once the place had not alerted for six windows. But a place also stops alerting when one honest report is late beside ten liars, or when its committee is replaced: a step in light shows only as it happens. On three real collectors that lost their disks, a ticket for 1 dB was resolved with the light still low.

| option | why not |
| --- | --- |
| List untested places in the window's annex. | It changes the digest of every annex, and does nothing for a new committee, which has tested the place. |
| Hand each fall on in anchors. | It needs each line's earlier level, and does nothing for late reports. |
| Have new members compare the mean level with the ticket's. | A ticket has one port's level, and may have many ports. A few modems that are off move a mean by as much as a repair. |
| **Ask the committee before the ticket ends.** | Chosen. One rule covers both, and no stored format of the cluster changes. |

A member vouches for a repair if its last report did not list the place, and it would know: it was watching before the ticket opened, or has since seen the level rise, or was told to accept it. Lost pings need no past, so any member may vouch for those.
A majority of the seats must vouch. Liars alone therefore end no ticket, and hold none open.

The leader asks in the background, one window before the ticket is due to end, so neither that end nor any page is later. It asks again every other window.

## What it costs

- A repair that falls in the new members' first 20 polls is seen by none of them. That ticket stays until it is accepted. So does one whose fall lay in those polls, since they learn it as drift. The first try on real collectors met that: their relay gave them the minute before the fall.
- After 7 days a ticket needs no witnesses, since collectors then take a lower level for normal themselves. That also frees one whose committee cannot be asked, such as JSON reporters.
- A place still does not alert while half of its committee lie or are late.
