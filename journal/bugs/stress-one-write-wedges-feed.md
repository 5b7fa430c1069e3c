# One Influx write held the feed for minutes

Found by the tester of limits and bad input.

**How it showed.** A point with a tag of 7 MB and two million fields blocked every later write. A long measurement took a gigabyte.

**Cause.** Each field hashed and copied all of its point's labels, under one lock. Remote write 2.0 could do the like with references to long labels.

**Fix.** Series are charged for their labels before the work is done (`feed/budget.go`). A point may have 4,096 fields, and a batch is delivered once its names come to 16 MiB. Request headers are bounded at 64 KiB.

**Test.** `TestAPointThatAsksForTooMuchWorkSpoilsOnlyItself`, `TestRemoteWriteIsChargedForTheLabelsThatItRefersTo`.

**Cost.** Larger points are refused with 400. [Senders were bounded later](one-sender-holds-the-feed.md).
