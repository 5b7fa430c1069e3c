# Four times the usual errors read healthy

It was a known issue.

**How it showed.** After an hour, 9 of 15 such lines read healthy, and 3 had learnt the new rate.

**Cause.** Three times is healthy, and the usual rate is known only to about 12%.

**Fix.** A rise keeps the rate from before it. The line is blind while it has over three times that.

**Tests.** `TestASlightRiseOfRareErrorsIsNotHealthy`.

**Cost.** Errors that rise fivefold every evening are blind in about 0.5% of their windows.
