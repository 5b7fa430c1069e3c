# A follower used all its open files on one dark aggregator

Found by a second tester of the clients and connectors.

**How it showed.** Catching up on 1,500 windows while one aggregator's packets were dropped took 1,024 files.

**Cause.** Each window dialled that aggregator again, and Go lets a dial go on after its request is called off. Nothing limited their number or their time.

**Fix.** A client has at most 32 connections to one aggregator, and a dial ends after its timeout.

**Test.** `TestDialsToAnAggregatorThatDropsPacketsAreFewAndEnd`.

**On the way.** The same endless dial could fail any simulated test that ended with a machine off.

**Cost.** One client can have 3,200 requests open on one aggregator. More wait.
