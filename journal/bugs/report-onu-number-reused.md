# A new subscriber on a retired ONU's number is judged by the last one's light

**Found by** a tester: the case `report-onu-number-reused`.

**How it showed.** A retired name was put again for a longer fibre. The put said only "1 added", and the line alerted for good.

**Cause.** A retired line keeps its anchors for 30 days, so that one which is put back does not learn its fault.

**What changed.** A put names the lines that return, and says to accept any that has a new subscriber. The API's result has them in `returned`. The case asks for that or for no ticket, so it passes, and so does its control.

**This is no cure.** The line still alerts until it is accepted, and stays among the known issues. To drop the anchors whenever a label differs would let any relabelled line learn its fault, and no label is known to name the subscriber.

**Test.** `TestAPutNamesTheLinesThatReturnFromRetirement`.
