# A cluster's first Alertmanager was paged for every past incident

**Found by** a tester of the paging fixes, with a real Alertmanager. No release had it.

**How it showed.** Four outages came and went on a cluster without `--alertmanager`. Adding it rang for all four.

**Cause.** The leader kept late pages even when it had no Alertmanager to wait for, so its outbox grew without bound.

**Fix.** Only a leader that has been given an Alertmanager keeps a page for its return.

**Test.** `TestAClustersFirstAlertmanagerIsPagedOnlyForLiveIncidents`.

**Cost.** A leader that relies on its peers' addresses alone keeps no late page. The manual says to give them to every aggregator.
