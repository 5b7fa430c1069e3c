- name: Copy the package
  ansible.builtin.copy:
    src: "{{ quorvet_package }}"
    dest: /var/cache/quorvet.deb
    mode: "0644"

- name: Install the package
  ansible.builtin.apt:
    deb: /var/cache/quorvet.deb
  notify: Restart the collector

# A join writes the certificate last.
- name: See whether the collector has joined
  ansible.builtin.stat:
    path: /var/lib/quorvet/collectors/{{ quorvet_name }}/cert.pem
  register: quorvet_certificate

- name: Join the cluster
  when: not quorvet_certificate.stat.exists
  vars:
    quorvet_token_file: /run/quorvet-{{ quorvet_name }}.token
  block:
    # The next task hides its errors with the token.
    - name: Check that there is a token
      ansible.builtin.assert:
        that: quorvet_token | default('', true) | length > 0
        fail_msg: There is no token for {{ quorvet_name }}. Set quorvet_tokens to a file from `quorvet admin join-tokens`.
        quiet: true

    # Ansible puts a task's environment on a command line, where ps would show it.
    - name: Hand over the token
      ansible.builtin.copy:
        content: "{{ quorvet_token }}"
        dest: "{{ quorvet_token_file }}"
        owner: quorvet
        mode: "0400"
      no_log: true
      diff: false

    - name: Join
      ansible.builtin.command:
        argv:
          - runuser
          - --user=quorvet
          - --
          - /usr/bin/quorvet
          - collector
          - /var/lib/quorvet/collectors/{{ quorvet_name }}
          - --join-only
          - --join-file={{ quorvet_token_file }}
  always:
    - name: Remove the token
      ansible.builtin.file:
        path: "{{ quorvet_token_file }}"
        state: absent

- name: Allow pings
  when: quorvet_allow_ping | bool
  ansible.builtin.copy:
    content: "net.ipv4.ping_group_range = 0 2147483647\n"
    dest: /etc/sysctl.d/quorvet-ping.conf
    mode: "0644"
  notify: Allow pings now

- name: Set the collector's flags
  ansible.builtin.copy:
    content: "OPTIONS={{ quorvet_options | quote }}\n"
    dest: /etc/default/quorvet-collector-{{ quorvet_name }}
    mode: "0640"
  notify: Restart the collector

- name: Act on what has changed
  ansible.builtin.meta: flush_handlers

- name: Start the collector, now and at each boot
  ansible.builtin.systemd:
    name: quorvet-collector@{{ quorvet_name }}
    enabled: true
    state: started
