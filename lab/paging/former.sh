#!/bin/bash
# Tells today's stories of crashes to the notifier of release 0.4.0, which acknowledged by silences and read them back.
# It lost that race (journal/paging-outbox.md), so some stories fail. It needs Alertmanager and the repository's history.
set -euo pipefail

release=c8c2d79
package=internal/aggregator/notify
old=$(mktemp -d)
trap 'rm -rf "$old"' EXIT

git archive "$release" | tar -x -C "$old"
cp "$package"/{manager,rig}_integration_test.go "$old/$package"
sed -n '/^func of(/,/^}/p' "$package/fake_test.go" >>"$old/$package/rig_integration_test.go"
cp -r deploy/alertmanager "$old/deploy"
cd "$old/$package"
rm cluster_integration_test.go
sed -i 's/ Commit: d.Runner.Commit,//' manager_integration_test.go # It had no outbox to commit.
go test -tags integration -v -run TestARealAlertmanagerMissesNoPageAndLeavesNoneOpen .
