- name: Allow pings now
  ansible.builtin.command: sysctl --load /etc/sysctl.d/quorvet-ping.conf

- name: Restart the collector
  ansible.builtin.systemd:
    name: quorvet-collector@{{ quorvet_name }}
    state: restarted
