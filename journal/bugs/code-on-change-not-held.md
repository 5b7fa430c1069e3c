# A code that was declared `on_change` was never tested

**Found by** the developer of feeds, while looking for the same mistake elsewhere.

**How it showed.** With `onu_state: {on_change: true}`, no change alerted.

**Cause.** Only a link's state was held between its samples, so a code never got a baseline.

**Fix.** Codes are held too.

**Test.** `TestACodeThatIsSentOnChangeHoldsToo`.
