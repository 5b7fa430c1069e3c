# A note's text was lost (U6)

Found by the tester of the console.

**How it showed.** The box cleared in mid-sentence, and a note that repeated an earlier one was dropped.

**Cause.** The form was reset when the answer came. Repeats were known by their words.

**Fix.** The box is cleared when the note is sent, and gets the text back if that fails. Each note has [its own key](core-resent-silence-doubles.md).

**Test.** `TestNoTextOfANoteIsLost`.

**Cost.** None.
