# A broker at a new address blinded its lines for five minutes

**Found by** the tester of feeds, on real processes.

**How it showed.** A broker came back with the same id at another address. The collectors went on dialling the old one.

**Cause.** Only the search's client asked for metadata. The other has a table of addresses of its own.

**Fix.** Both ask whenever the addresses change.

**Test.** `TestABrokerIsFollowedToANewAddress`.
