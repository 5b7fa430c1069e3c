# A silent collector's answers put off its pings

**Found by** `audit simulate`, seed 412004, and by reading its record.

**How it showed.** Three collectors that had sent no report for 80 s had not heard of an epoch 27 s after its activation. They reported under the old one, and lines were blind.

**Cause.** A collector with nothing to report hears of changes through its pings. Any frame that it sent put off the next ping, also an answer about reasons or baselines, which gets no Status.
That this happened in that run is likely, and not proven: the record does not have the questions. In 40 simulated power cuts of its owners, a collector that was asked nothing always heard within 15 s.

**Fix.** Only a frame that calls for an answer puts off a ping.

**Test.** `TestASilentCollectorThatIsAskedQuestionsStillHearsOfAChange`.

**Cost.** A few more pings on second and spare links.
