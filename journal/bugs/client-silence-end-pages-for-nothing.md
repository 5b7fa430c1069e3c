# A silence's end paged for no faulty line

**Found by** the tester of the clients.

**How it showed.** A recovering incident was silenced. The silence's end paged "0 of 100 lines faulty".

**Cause.** An incident stayed held only if a silence was in force as it began to recover.

**Fix.** The [committed mark](oncall-ack-then-silence-stays-resolved.md) is cleared only while the incident is open.

**Tests.** `TestASilencesEndPagesOnlyForAffectedLines`.
