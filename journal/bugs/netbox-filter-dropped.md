# The NetBox sync dropped the URL's filter `id__gt`

Found by the test of the inventory at 0.5.0.

**How it showed.** A sync of `?id__gt=15` added all 20 devices.

**Cause.** The sync pages by that same filter, and began at 0.

**Fix.** It begins at the URL's value. The other parameters that it sets only order and page the list.

**Tests.** `TestTheURLsOwnFilterByIDHolds`.

**Cost.** None.
