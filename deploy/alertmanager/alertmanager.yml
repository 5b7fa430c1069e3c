# Alertmanager's route for Quorvet, which docs/paging.md explains. Add your own integrations to the two receivers.
route:
  receiver: tickets
  group_by: [alertname, cluster, incident]
  group_wait: 0s
  group_interval: 10s
  routes:
    - matchers: [severity="critical"]
      receiver: pager

receivers:
  - name: tickets
  - name: pager
