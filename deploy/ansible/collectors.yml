# Installs and joins a collector on each host of the group "collectors". The role's defaults/main.yml lists its settings.
- name: Run Quorvet's collectors
  hosts: collectors
  serial: 10% # An upgrade restarts collectors, and a line needs most of its own.
  become: true
  gather_facts: false
  roles: [quorvet_collector]
