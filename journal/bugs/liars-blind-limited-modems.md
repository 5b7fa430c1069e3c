# Ten liars blinded 2% of healthy lines

**Found by** the project's own tests, as a known issue.

**How it showed.** Beside ten members that call every line faulty, one lost probe blinded a limited modem for three minutes.

**Cause.** One member's doubt is then enough, and it needed eight answers to end.

**Fix.** A first loss needs five, and [escorts](../probing-escorts.md) can bring them in one turn. That leaves 0.9%.

**Test.** `TestLiarsBlindUnderOnePercentOfANetworkThroughItsLimitedModems`.

**Cost.** Real loss reads healthy for up to 20 s longer, or 30 s beside hiders.
