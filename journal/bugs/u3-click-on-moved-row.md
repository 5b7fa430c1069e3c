# A click went to a row that had just moved (U3)

Found by the tester of the console.

**How it showed.** Another collector was quarantined, or another person's silence lifted.

**Cause.** A refresh put another row's button under the pointer.

**Fix.** The page notes each button that takes another's place. A click on it asks first, by name, for 1.5 s and for as long as the mouse has not moved.

**Test.** `TestAClickOnARowThatHasJustMovedAsksFirst`.

**Cost.** Working down a list without moving the mouse asks each time.
