# Open pages ended after 4 hours without contact

**Found by** reading the manual.

**Cause.** Each alert was sent with an end 4 hours ahead, which Alertmanager reports as a repair.

**Fix.** That end is ten years ahead. The watchdogs' renewal of alerts is deleted. A month was considered, but only moves the false end.

**Test.** `TestAPageOutlastsAMonthWithoutContact`.

**Cost.** A cluster that is retired with open incidents leaves them firing until Alertmanager restarts.
