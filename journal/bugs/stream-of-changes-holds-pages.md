# No page went out while acknowledgements kept coming

It was found by reading the notifier for [a storm's way to its pages](../a-storms-way-to-its-pages.md).

**How it showed.** In a simulation with an acknowledgement during each commit, a new page waited until they stopped.

**Cause.** The notifier sent nothing until a pass over the incidents found no change.

**Fix.** It sends after each commit, and holds back only the notices that are about to change.

**Test.** `TestAPageGoesOutWhileAcknowledgementsKeepComing`.

**Cost.** None.
