# The fixes to the inventory, requests and views, tested

Somebody who wrote none of them tried them on the real programs.

**Found and fixed.**

- [A shared address's outage never ended](bugs/shared-outage-never-ends.md).
- [A sync retired a line that was put back by hand](bugs/sync-retires-line-put-by-hand.md).
- [One object stalled a sync](bugs/one-object-stalls-sync.md).
- [An export's stamp was called a label](bugs/stamp-called-a-label.md).
- [A rename took an address from other lines](bugs/rename-takes-an-address.md). Only this one is in 0.5.0 too.

**What held.**

- The ten first cases pass. The search's gave no result once, with a 503 on an overloaded machine, and passed when run again.
- Three voters, three probing collectors and a running sync were upgraded from 0.5.0, with shared addresses and retired lines. Faults went on, retired lines got their places back, a faulty line was renamed only after its repair, and `verify` found no difference.
- Of 67 variants of a file, none is misread that 0.5.0 reads. Both keep a port `0.0` and a label's dates as typed. A row of totals is now refused.
- Odd and chunked JSON is taken or clearly refused. Eight large downloads at once were identical.
- In Chromium, a place's filter outlasts a search, a name stays text, and matching lines fit a phone. The second of two who acknowledge now has a test, which fails without the dialog.

**Costs that remain.** Each comes with a message that names the cause.

- Of five puts of 20 MB at once to three voters, two were refused as busy, and the command did not wait.
- A device `7` beside a line `007` is a risk, so a sync adds no line until one pass accepts it.

**Changed tests.** All are as strict as before. Those of the command, the sync and the export expect the new column and label exactly.
The API's test of puts strips only the stamp, which two others pin. The test of reports now compares each row's place too. These fixes added no `TestLimit`.

**Not tried.** Reasons, and reports of moved lines, were only read. The tighter bound on a reason may leave none where honest collectors differ and one is down. A first sync of 2 million lines after the upgrade, which puts them all.
