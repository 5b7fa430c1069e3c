//go:build integration

package admin_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestEveryAggregatorIsReplacedUnderLoad(t *testing.T) {
	d := newDrill(t, 300, 15, 5)
	since := d.collapse("line-1")
	past := must.Get(d.raw(since))
	fresh := must.Get(cluster.FreeAddresses(4))
	access := must.Get(d.Access(principal.Operator))
	access.Addresses = append(access.Addresses, fresh...)
	d.operator = must.Get(client.New(access))

	d.run("admin", "add-aggregator", fresh[0])
	must.Do(d.Start(3))
	d.run("admin", "promote", "3")
	leader := must.Get(d.operator.Status(t.Context())).Leader
	leaderAddress := must.Get(folder.LoadCluster(d.Dir)).Addresses()[leader]
	d.run("admin", "remove-aggregator", fmt.Sprint(leader))
	d.run("admin", "remove-aggregator", fmt.Sprint(leader))
	d.refused("there is no aggregator", "admin", "remove-aggregator", "4")
	d.refused("lists as removed", "status", "--aggregators", leaderAddress)

	for i, old := range must.Get(folder.LoadCluster(d.Dir)).Aggregators {
		if i == 0 {
			d.Aggregator(old.Index).Kill()
		}
		replaced := make(chan error)
		go func() {
			_, err := d.try("admin", "replace-aggregator", fmt.Sprint(old.Index), fresh[1+i])
			replaced <- err
		}()
		d.until("the new folder is made", func(*client.Window) bool {
			_, err := folder.LoadAggregator(folder.AggregatorDir(d.Dir, 4+i))
			return err == nil
		})
		must.Do(errors.Join(d.Start(4+i), <-replaced))
		d.Aggregator(old.Index).Kill()
	}
	d.Aggregator(leader).Kill()
	d.pass(10)
	d.sound(since, "line-1")
	d.run("verify")
	if out := d.run("status"); strings.Count(out, "serving") != 3 || must.Get(d.raw(since)) != past {
		t.Error("the three new aggregators do not hold the past")
	}

	d.run("admin", "remove-aggregator", "6")
	d.Aggregator(6).Kill()
	must.Do(os.RemoveAll(folder.AggregatorDir(d.Dir, 6)))
	if out := d.run("admin", "add-aggregator", fresh[3]); !strings.Contains(out, "Added aggregator 7") {
		t.Error("the index of a wiped folder was offered again")
	}
}

func TestWindowsAfterABackupAreLostAndOldOnesExpire(t *testing.T) {
	t.Parallel()
	t.Run("restored on one voter", func(t *testing.T) { restoreAndExpire(t, 1) })
	t.Run("restored on each", func(t *testing.T) { restoreAndExpire(t, 3) })
}

func restoreAndExpire(t *testing.T, restored int) {
	d := newDrill(t, 300, 15, 5)
	kept := d.collapse("line-1")
	past, file := must.Get(d.raw(kept)), filepath.Join(t.TempDir(), "backup")
	d.run("backup", file)
	d.run("apply", "--lines", d.lineFile(1, 300), "--wait") // Collectors see an epoch that the backup lacks.
	lost := d.collapse("line-2")
	d.refused("another process", "restore", file, folder.AggregatorDir(d.Dir, 0))

	for index := range 3 {
		d.Aggregator(index).Kill()
	}
	whole := must.Get(os.ReadFile(file))
	must.Do(os.WriteFile(file+".cut", whole[:len(whole)-9], 0o600))
	for index := range 3 {
		home := folder.AggregatorDir(d.Dir, index)
		d.refused("already holds data", "restore", file, home)
		must.Do(os.RemoveAll(filepath.Join(home, "data")))
		d.refused("backup", "restore", file+".cut", home)
		if index < restored {
			d.run("restore", file, home)
		}
	}
	down := d.now()
	must.Do(d.StartAll())
	resumed := d.until("it resumes", func(w *client.Window) bool { return alerts(w, "line-2") && w.Epoch == 1 }).Number
	for _, number := range []int64{lost, down} {
		if body, err := d.raw(number); !errors.Is(err, client.ErrGone) {
			t.Errorf("window %d: %s, %v", number, body, err)
		}
	}
	if must.Get(d.raw(kept)) != past {
		t.Error("a window from before the backup changed")
	}
	d.run("verify")

	d.refused("not confirmed", "admin", "retain", "2s")
	d.run("admin", "retain", "2s", "--yes")
	d.pass(12)
	d.run("admin", "retain", "forever")
	for _, number := range []int64{kept, resumed} {
		if body, err := d.raw(number); !errors.Is(err, client.ErrGone) {
			t.Errorf("window %d: %s, %v", number, body, err)
		}
	}
}

func TestAnAggregatorThatARestoreLeftOutIsRevokedBeforeItIsForgotten(t *testing.T) {
	d := newDrill(t, 100, 5, 5)
	file, fresh := filepath.Join(t.TempDir(), "backup"), must.Get(cluster.FreeAddresses(2))
	d.run("backup", file)
	d.run("admin", "add-aggregator", fresh[0])
	must.Do(os.RemoveAll(folder.AggregatorDir(d.Dir, 3))) // It was moved to its machine.
	for index := range 3 {
		d.Aggregator(index).Kill()
		must.Do(os.RemoveAll(filepath.Join(folder.AggregatorDir(d.Dir, index), "data")))
	}
	d.run("restore", file, folder.AggregatorDir(d.Dir, 0))
	must.Do(errors.Join(d.Start(0), d.Start(1), d.Start(2)))
	d.pass(5)
	if out := d.run("verify"); !strings.Contains(out, fresh[0]+" is no member") {
		t.Errorf("verify does not name the one that was left out:\n%s", out)
	}
	if out := d.run("admin", "add-aggregator", fresh[1]); !strings.Contains(out, "Added aggregator 4") {
		t.Error("two machines have certificates for one index")
	}
	if err := d.operator.ChangeMembers(t.Context(), client.Membership{Action: "add", Index: 3, Address: fresh[0]}); !strings.Contains(fmt.Sprint(err), "was removed") {
		t.Errorf("adding the one that was left out gave %v", err)
	}
	d.run("admin", "remove-aggregator", "3")
	d.refused(fresh[1]+" was not verified", "verify") // This one is a member, and has not started.
}

func TestCredentialsChangeWithoutARestart(t *testing.T) {
	d := newDrill(t, 100, 5, 5)
	credentials := must.Get(folder.LoadCollector(folder.CollectorDir(d.Dir, "collector-0"))).Credentials
	serial := func() string {
		conn := must.Get(tls.Dial("tcp", d.Aggregators[0].Address, credentials.ClientTLS("http/1.1")))
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].SerialNumber.String()
	}
	old := serial()
	if d.run("admin", "renew", "--all"); serial() == old {
		t.Error("the aggregator still presents its old certificate")
	}

	must.Do(os.RemoveAll(folder.CollectorDir(d.Dir, "collector-4"))) // It was moved to its machine.
	d.run("admin", "renew", "--collector", "collector-4")
	d.refused("there is no collector", "admin", "renew", "--collector", "colector-4")
	if names := must.Get(must.Get(folder.LoadOperator(d.Dir)).CollectorNames()); len(names) != 5 {
		t.Errorf("there are folders for %v", names)
	}

	token := filepath.Join(t.TempDir(), "ana.token")
	must.Do(os.WriteFile(token, []byte(d.run("admin", "token", "ana", "--role", "operator")), 0o600))
	d.refused("has been used", "admin", "token", "ana")
	d.refused("no token named", "admin", "revoke-token", "anna")
	d.refused("cannot revoke itself", "admin", "revoke-token", "operator")
	d.run("admin", "revoke-token", "reader", "--token-file", token)
	d.run("admin", "revoke-token", "ana")
	d.refused("revoked", "alerts")
	d.refused("revoked", "changes", "--token-file", token)
	d.sound(d.first)
}

func TestTwoReplacementsAtOnceLeaveTheFolderRight(t *testing.T) {
	d := newDrill(t, 100, 5, 5)
	var done []chan error
	for old, address := range must.Get(cluster.FreeAddresses(2)) {
		replaced := make(chan error)
		done = append(done, replaced)
		go func() {
			_, err := d.try("admin", "replace-aggregator", fmt.Sprint(old), address)
			replaced <- err
		}()
		d.until("the new folder is made", func(*client.Window) bool {
			_, err := folder.LoadAggregator(folder.AggregatorDir(d.Dir, 3+old))
			return err == nil
		})
	}
	must.Do(errors.Join(d.Start(4), <-done[1], d.Start(3), <-done[0]))
	var voters []int
	for _, member := range must.Get(folder.LoadCluster(d.Dir)).Aggregators {
		if member.Voter {
			voters = append(voters, member.Index)
		}
	}
	removed := identity.DistrustIn(must.Get(os.ReadFile(filepath.Join(d.Dir, identity.CAFile)))).Removed()
	if slices.Sort(removed); !slices.Equal(voters, []int{2, 3, 4}) || !slices.Equal(removed, []int{0, 1}) {
		t.Errorf("the folder has the voters %v, and %v as removed", voters, removed)
	}
}
