# Set these two. Each is an absolute path on the machine that runs Ansible.
#   quorvet_package: the Debian package.
#   quorvet_tokens: what `quorvet admin join-tokens` printed. It is read only for hosts that have yet to join.

# The collector's name in the cluster.
quorvet_name: "{{ inventory_hostname }}"
# Its flags.
quorvet_options: --probe icmp
# Whether to let programs ping without privileges.
quorvet_allow_ping: "{{ 'icmp' in quorvet_options }}"
# Set this in place of quorvet_tokens, as from a vault.
quorvet_token: "{{ lookup('ansible.builtin.csvfile', quorvet_name, file=quorvet_tokens, delimiter=',') }}"
