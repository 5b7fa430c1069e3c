package aggregator_test

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// postBlindReport reports the open window in JSON to the last aggregator, with one blind line.
func postBlindReport(t *testing.T, c *simcluster.Cluster, name string) {
	own := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, name)))
	program := &http.Client{Transport: &http.Transport{TLSClientConfig: own.Credentials.ClientTLS(""), DialContext: c.Network.Start(name).Dial, DisableKeepAlives: true}}
	url := "https://" + c.Aggregators[len(c.Aggregators)-1].Address
	var duty struct {
		Epoch uint64
		Lines []string
	}
	assigned, err := program.Get(url + "/v1/assignment")
	must.Do(err)
	defer assigned.Body.Close()
	must.Do(json.NewDecoder(assigned.Body).Decode(&duty))
	report := fmt.Sprintf(`{"epoch": %d, "window": %d, "no_data": [%q]}`, duty.Epoch, c.Schedule.At(time.Now()), duty.Lines[0])
	taken, err := program.Post(url+"/v1/reports", "application/json", strings.NewReader(report))
	must.Do(err)
	if taken.Body.Close(); taken.StatusCode != http.StatusAccepted {
		t.Fatal(taken.Status)
	}
}

func TestEveryReplicaListsEveryKindOfCollector(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Mergers: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		names := c.CollectorNames()
		never, poster, stopped, slow, blind := names[0], names[1], names[2], names[3], names[4]
		running := map[string]simcluster.Collector{}
		for _, name := range names[2:] {
			running[name] = c.StartCollector(name, func(string, int64, []string) (report fdr.Report, _ bool) {
				switch name {
				case slow:
					time.Sleep(17 * time.Second)
				case blind:
					for line := range uint32(40) {
						report.NoData = append(report.NoData, line)
					}
				}
				return report, true
			})
			running[name].SetAbout(wire.About{Version: "0.5.0", Config: wire.DefaultConfig})
		}
		time.Sleep(time.Minute)
		running[stopped].Stop()
		running[blind].SetAbout(wire.About{Version: "\x1b[2J" + strings.Repeat("9", 5000), Blind: [3]wire.BlindReason{{Lines: 40, Why: "snr:\nit has stopped"}}})
		time.Sleep(time.Minute)
		postBlindReport(t, c, poster)

		want := map[string]string{never: "unseen unknown 0", poster: "ok json 1", stopped: "silent 0.5.0 0", slow: "late 0.5.0 0", blind: "blind ?[2J" + strings.Repeat("9", 36) + " 40"}
		for _, name := range names[5:] {
			want[name] = "ok 0.5.0 0"
		}
		check := func(replica int) client.Fleet {
			t.Helper()
			fleet, got := must.Get(c.Operator(replica).Fleet(t.Context(), client.FleetQuery{})), map[string]string{}
			for _, one := range fleet.Items {
				got[one.Name] = fmt.Sprint(strings.Join(one.States, "+"), " ", one.Version, " ", one.BlindLines)
				expires := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, one.Name))).Credentials.Expires()
				if one.Name != never && !one.CertificateExpires.Equal(expires) {
					t.Errorf("%s expires at %v, and not at %v", one.Name, expires, one.CertificateExpires)
				}
			}
			if !maps.Equal(got, want) {
				t.Fatalf("aggregator %d lists %q, and not %q", replica, got, want)
			}
			return fleet
		}
		for replica := range 3 {
			fleet := check(replica)
			if lag, why := fleet.Items[2].LagMS, fleet.Items[3].WhyBlind; lag < 16_900 || lag > 17_100 || fmt.Sprint(why) != "[{40 snr:?it has stopped}]" || len(fleet.Unasked) > 0 {
				t.Errorf("aggregator %d lists %+v", replica, fleet)
			}
		}

		c.Aggregators[3].PowerOff()
		time.Sleep(time.Minute)
		want[poster] = "silent json 1"
		if unasked := check(0).Unasked; len(unasked) != 1 || unasked[0] != (client.Unasked{Index: 3, Address: c.Aggregators[3].Address, Merger: true}) {
			t.Errorf("not asked: %+v", unasked)
		}
	})
}
