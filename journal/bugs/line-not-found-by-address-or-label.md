# A line was not found by its address, label or port

Found in use at 0.5.0.

**How it showed.** The console said that there was no such line, or that none was alerting. `inventory list --search` found no address.

**Cause.** Each list had a search of its own.

**Fix.** The inventory and a window's lines share one, over the name, place, address and labels. The console lists the matches when no line has the name.

**Test.** `TestALineIsFoundByItsAddressLabelOrPort`, in a browser.

**Cost.** A search with a dot or colon formats every address that it passes.
