# A dark fibre line alerted for good once it was switched on

Found by a second tester of the clients and connectors.

**How it showed.** `tx_power_dbm 2.44, expected -40`.

**Cause.** First light did not count as a first answer.

**Fix.** It does. And any power that has only read -40 dBm starts afresh when it moves, since the laser may come on first.

**Test.** `TestALinesFirstLightStartsItsOtherBaselinesAfresh`.

**Cost.** None.
