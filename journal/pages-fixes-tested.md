# The paging fixes, tested

All runs used the real programs and a real Alertmanager, and were judged by what its receiver got.

## What held

- A rolling upgrade from 0.5.0, with acknowledged, firing, silenced and blind incidents, rang nobody. Their next outages paged, and acknowledgements ended those.
- A failover, late collectors, an outage of the cluster, renames, moves and 17 steps of repair ended no acknowledgement.
- Work that overran its silence paged, with a lag too, and finished work did not.
- A repaired port that failed line by line inside an acknowledged node paged. In 0.5.0 it did not.
- A port that failed every 12 windows paged three times, against once in 0.5.0.
- Reports agreed with a count of the windows, 50 of 50, in 0.5.0 and now. An earlier checker found 16 wrong only because it expected one row for a moved line.

Weak faults and restores were not run on the real programs.

## What broke

From the fixes, and now mended: [old history paged](bugs/first-alertmanager-gets-all-history.md), [late pages repeated](bugs/late-page-rings-for-each-return.md), and [half a repair paged](bugs/half-a-repair-pages-again.md).
An older race [paged twice](bugs/news-pages-twice.md), and is mended. Two needless pages stay open: [bouncing work](bugs/bouncing-work-pages.md) and [the first unsent page](bugs/first-unsent-page-ignores-acknowledgement.md).

## The changed tests

| change | verdict |
| --- | --- |
| The audit's `repaired` waited 21 windows, not 3, for lines that come and go | Looser. The rule of 0.5.0 is back, and such lines page at their silence's end again. |
| `repaired` accepts any lift | Sound. The recorder silences only the whole network, and lifts only what it has made. |
| Two stories of short bounces page at the next failure | As strict: they fix the page's window, and allow no earlier one. |
| The tests of learnt nights are deleted | They went with the feature. Their successors want a page on each of 15 days. Nothing is left that could hold one back. |
| Ten flaps want ten pages; a pause of ten windows is news; an undelivered page is sent late | Stricter. The old tests asserted missed pages. |
| A silence that ends while no window is decided | As strict. It wants the outage's page, and then the fault's. |
| A title with 10 lines left, not 5; a summary over 400 windows | As strict. Remnants of 3 and 9 lines have their own test. |
| The new limits: a port that dies line by line, and a weak return to part of a port | Both proofs give two worlds with the same alerts. |
