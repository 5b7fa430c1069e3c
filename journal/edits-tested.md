# Edits, tested from outside

These runs used the real programs, each in a network namespace: three aggregators, 3 to 21 collectors, and 120 to 640 lines. Windows were 0.5 to 2 s, and the machine was busy.
Most were run once. None was at full size, or had liars or an Alertmanager: a page here is a critical incident.

## What held

| run | result |
| --- | --- |
| An edit a window for 100 s, with 23 standing faults. Collectors were new, of 0.4.0, or one in three a JSON reporter. Also during a rotation. | No other line was blind, no fault was lost, and new lines opened no incident. |
| Four editors, during a cancel, two killed leaders, a majority outage and a collector's absence | After 1,083 edits, the export was just what had been acknowledged. A fault inside the outage was found. |
| Then a restore, a restart and retention | Old windows read the same, or 410. |
| A restore with collectors running, frozen or stopped | They had the restored lines and addresses within 3 s. |
| A replacement with an edit a window, and with none | Fed: 44 s both times. Probing: 116 s and 110 s. |
| Retiring a faulty line, a committee's lines or a region, and adding them again | The faults alerted again within four windows. |
| Addresses changing for 150 s: two a second sent 4.5 s late, or 25 sent 2 s late | 1,530 alerts, none false |
| A folder of 0.4.0, upgraded and edited | Old windows read the same, and applying the export changed nothing. |

Swapped and displaced addresses, roles, and wrong rows did what the manual says.

## What was fixed

- A dead line with a new address every 10 s never alerted, and a line that was down for 8 s in 16 read as healthy.
- A feed of leases brought retired lines back, and starved large puts of other columns. The first cure for the second lost a column in 56 of 60 pairs of concurrent first puts.
- One misspelt node held up all of a NetBox sync. A byte order mark in a JSON name spoilt the export. Five million empty puts took 14 s to refuse.
- A put of a name in another Unicode form added a twin. A line in an unserved region was refused without its name.
- A retired line's anchors expired after 30 days, and its fault did not, so it came back with a fault that nothing could end. The anchors now stay. Ending the fault too would have had a line that is still broken learnt as normal.
- A put that gave every line one address, or emptied every place, counted as no risk. A sync from NetBox that is refused for its places still gives addresses.
- `--wait` printed its progress again for each file that added lines.

## What is left

- **Addresses that change during an outage alert falsely.** This is a known issue. Calling every silence in an outage blind would lose the real faults in it. Edits need to say when a lease began, and late lists to wait for them.
- A line that is accepted, retired within its warm-up and added again is blind until it is accepted again. I first blamed the line's new id. In fact it comes back with an active fault and no anchors, which is a known issue.
- With collectors of 0.4.0, a faulty line that returns to another committee is blind until its repair, or their upgrade.
- A file for `apply` that empties every place counted as no risk, for fear of stopping scripts whose files have only names. Refusing those did stop this repository's own drills. So a missing column now leaves the places alone, and only emptied cells are a risk. A port saved as `1.0` is another port than `1`.
- A put of a whole export, addresses included, keeps being overtaken while leases change. With 200,000 lines it was still trying after two minutes. Letting it through would bring back old addresses. It has [since been fixed](overtaken-edits.md).
