# A test of the fixes to collectors' clocks, their lock, flags and tokens

All ran on real processes.

## Finds

- [The new lock held up renewals](bugs/collector-lock-blocks-renewal.md). It came with its fix, and is mended.
- [One delayed packet confirmed a slow clock](bugs/late-status-confirms-a-slow-clock.md). A fix had left it, and it is mended.

## What held

- Suspensions of 0.7 to 70 s misdated nothing in seven runs: fed and probing, linked, in an outage, after a restart, and with a wall clock set back an hour. They were imitated by holding the monotonic clock.
- A late Status misdated nothing with right or fast clocks, or before the first report.
- A rekey renewed named tokens in the roles' files. Revoked and expired ones stayed refused.
- Empty, blank and repeated flags widened no silence, renewal or config.

## Changed rules

- `check.py` had stopped owing an incident unless most members were known to be fed. That rightly excused one weak alert. It also passed over four clear ones in that run, so clear alerts are owed one again.
- The rule that liars add no strength is new, and allows 15% on p. Edits can move a cut by up to 11%. Three records also passed with 5%.
- The test of clocks that are behind has the same steps as before.

## Leads

- A rekey that meets an invalid token stops after it has made its new key. Repeating it finishes the work.
- A rekey replaces a role's file that is a symbolic link with a plain file.
- A suspension between a link's handshake and its first Status does not count in that link's age.
