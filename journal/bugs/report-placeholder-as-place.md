# `None` was the name of a node

**Found by** the tester who followed up users' reports.

**How it showed.** Lines whose node and port were exported as `None` were grouped into one port, and paged.

**Cause.** The optional cells of the inventory were taken as they were.

**Fix.** What exports write for an absent value is an empty cell, in every optional column of lines and of collectors. A region `NA` stays a name, since it is usually North America.

**Tests.** `TestAPlaceholderNamesNoPlaceAndNoHost`.

**Cost.** A node or port cannot be named `None`, `NA` or `-`.
