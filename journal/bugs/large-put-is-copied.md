# A large put was held many times over

Left open by [an earlier fix](large-put-defers-windows.md).

**How it showed.** The voter that took a put needed 167 bytes a row, where the manual allows 120 a line.

**Cause.** The plan, the command and each of its wrappers copied the rows, and most copies lasted until the answer. Every voter copied them again to apply them.

**Fix.** The pieces are slices of the one list, and each is dropped once it is in the log. The command that they make up has the same bytes as before.

**Test.** `TestALargePutStaysWithinTheMemoryOfItsLines`, which now reads 115.

**Cost.** One more piece at most.
