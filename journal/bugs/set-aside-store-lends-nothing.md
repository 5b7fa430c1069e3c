# A store that was set aside lent nothing

The manual of 0.5.0 admitted it.

**How it showed.** One voter set its store aside. The other two shared another corrupt block, and nobody was repaired.

**Cause.** Only the store in use was read for peers.

**Fix.** A replica with no state yet lends history from `damaged/`. It lends no keys, which may have changed since.

**Test.** `TestAStoreThatWasSetAsideLendsTheLastGoodCopyOfABlock`.

**Cost.** None.
