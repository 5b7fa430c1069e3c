# A link of over 4.3 Gbit/s had no speed

**Found by** a tester of the metrics.

**How it showed.** An upgrade to 10 Gbit/s alerted for good, and a fall from there read healthy.

**Cause.** 4294967295 meant no reading on every gauge. RFC 2863 has `ifSpeed` stay there.

**Fix.** `no_reading: []` makes every number a reading, and the profile says so.

**Test.** `TestASaturatedSpeedIsAReading`.

**Cost.** None.
