// Package install has no code of its own. Its integration test runs the Ansible role with the real package and a real cluster.
//
// Each host is a throw-away overlay of this machine's root, and Ansible runs inside it with a local connection.
// So ssh, sudo and a running systemd are not tested. systemctl there enables a unit, but starts and restarts none.
// The test runs the unit's command as its user, without its sandbox.
package install
