# A small zipped inventory could take all the memory

**Found by** reading the code.

**How it showed.** Only the zipped size was limited. A file with an open quote was held whole as one field. It needs an operator's token.

**Cause.** The limit on a row looked for line feeds, which a quoted field may hold. Nothing bounded the total.

**Fix.** A record must end within 2 MiB. A file is first unzipped into nothing, and refused beyond 2 GiB.

**Test.** `TestASmallFileThatExpandsWithoutEndIsRefused`.

**Cost.** Each inventory is unzipped twice.
