# A test of a frozen replica timed out under the race detector

**Found by** a full CI run. `TestALargeRecordComesFromAnotherReplicaIfThePreferredOneIsFrozen` took 63 s, and its read passed its limit of 30.

**Cause.** Under the detector it needs 16 s of one core, and CI's queue gives a job a small share of one. The client had not changed.

**Fix.** That build has no tight limit. CI also runs the plain build, whose limit is as before. A second reader checked that.

**Cost.** None is known.
