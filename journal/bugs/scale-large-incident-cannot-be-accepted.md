# An incident of over 20,000 lines could not be accepted

Case: `scale-large-incident-cannot-be-accepted`. A tester found it on 0.7.0.

**How it showed.** `quorvet accept --incident 1` failed with "accept between 1 and 20000 lines at a time".

**Cause.** The client sent every line in one request, which may have 20,000 lines and 1 MiB.

**Fix.** `Client.Accept` sends as many requests as both limits need. Each stays a small command, between which windows pass.

**Test.** `TestAnyNumberOfLinesCanBeAccepted`, with short names and with long ones.

**Cost.** A long list is not accepted as a whole. If a later request fails, the error says how many lines were.
