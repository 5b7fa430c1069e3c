# An empty --node silenced a whole region

Found by the tester of the manual. 0.5.0 has it too.

**How it showed.** `quorvet silence --region north --node "$NODE"`, with the variable unset, ended the ticket of a fault on another node. `admin renew --collector "" --finish` likewise ended the old certificates of every node.

**Cause.** An empty flag was taken as left out, which stands for any. Only `config --region` had been guarded.

**Fix.** One check refuses an empty value in each flag that narrows a change.

**Test.** `TestAnEmptyFlagDoesNotWidenAChange`.

**Cost.** A script that passes an empty flag to mean any must leave it out. In the API, an empty level still stands for any.
