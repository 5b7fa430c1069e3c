# Two inputs cost far more than their size

**Found by** the developer of feeds, while looking for the same mistake elsewhere.

**How it showed.** By reading: a name of megabytes is written once in OTLP or remote write, and was hashed for each of a million samples. In a test, a Kafka record's empty headers took many times its size in memory.

**Cause.** Names had no bound, and the library decodes every header.

**Fix.** A line's or metric's name may have 4,096 bytes. Headers are not read.

**Test.** `TestAVeryLongNameIsRefused`, `TestARecordsHeadersTakeNoMemory`. Each of the nine fuzzers of feeds and batches then ran 300,000 inputs, and found nothing.
