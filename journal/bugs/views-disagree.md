# Views that disagreed in small ways

A test of readers found these on real processes, by typing into one view what another had shown.

| it showed as | cause | now | test |
| --- | --- | --- | --- |
| `inventory?search=50%` or `report?node=a;b` answered for the whole network. | Go drops a parameter that it cannot parse. | The answer is 400. | `TestAFilterThatIsNotEncodedIsRefusedAndNotDropped` |
| `inventory list --region -` found none of the lines that `network` counts there. | It had its own test of places. | It uses that of silences and reports. | `TestEveryFilterTakesWhatOtherViewsShowOrTake` |
| `report --line l7` knew no such line, though `history l7` did. | It compared names exactly. | It looks the name up as the others do. | The same |
| A search for `OLT-1 / 1/2`, as the console writes it, found nothing. | Every slash got spaces, also the port's own. Lines were not searched by path. | Spaces around a slash do not count. | The same |
| An incident had 11 of a node's 10 lines, and listed one twice. | A line gets a new id when it is retired and put back. | Only a name's last id is shown. | `TestAnIncidentHasALineOnceThoughItWasRetiredAndPutBack` |
| A silent committee's latest reports were "no longer held". | Reports that never came look like lost ones. | It says that the line was blind, and that none may have been sent. | `TestEvidenceDoesNotClaimThatABlindLineHadReports` |

An empty graph also said that nothing was measured, when its collectors were only out of reach. It now names both causes.
