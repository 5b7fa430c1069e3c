# Retiring lines that were down under a silence by label paged for them

**Found by** a tester (`page-retiring-silenced-lines-pages`).

**How it showed.** A cable's 20 lines were silenced by its label, unplugged and retired. They paged at once.

**Cause.** A line loses its labels as it is retired, but is watched for some windows more. No silence then held it.

**Fix.** Silences go by the labels that a line was retired with, as reports do.

**Test.** `TestRetiringLinesUnderASilenceByLabelPagesNobody`.

**Cost.** None that is known.
