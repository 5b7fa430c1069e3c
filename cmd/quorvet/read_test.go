package main

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// terminal runs commands against a cluster in memory, with the standard files redirected.
type terminal struct {
	*apitest.Cluster
	t *testing.T
}

func newTerminal(t *testing.T) terminal {
	c := terminal{apitest.New(t, apitest.Options{CheckMetricConfig: profile.Check}), t}
	c.Decide(apitest.Lines(0, 48), []uint32{900})
	c.Track()
	t.Setenv("QUORVET_DIR", c.Dir)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	return c
}

func (c terminal) redirect(file **os.File, content string) (written func() string) {
	path := filepath.Join(c.t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		c.t.Fatal(err)
	}
	replacement, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		c.t.Fatal(err)
	}
	original := *file
	*file = replacement
	return func() string {
		*file = original
		replacement.Close()
		text, _ := os.ReadFile(path)
		return string(text)
	}
}

// run returns a command's standard output, followed by any error.
func (c terminal) run(command, input string) string {
	parser := newParser(c.t.Context(), &commands{}, slog.New(slog.DiscardHandler))
	defer c.redirect(&os.Stdin, input)()
	defer c.redirect(&os.Stderr, "")()
	output := c.redirect(&os.Stdout, "")
	parsed, err := parser.Parse(strings.Fields(command))
	if err == nil {
		err = parsed.Run()
	}
	if err != nil {
		return output() + "error: " + err.Error()
	}
	return output()
}

func (c terminal) expect(command, input, want string) {
	c.t.Helper()
	if got := c.run(command, input); !strings.Contains(got, want) || strings.Contains(got, "error: ") != strings.HasPrefix(want, "error: ") {
		c.t.Errorf("quorvet %s printed\n%s\nwant %q", command, got, want)
	}
}

func TestReadingAndOnCallCommands(t *testing.T) {
	lengthy.Test(t)
	c := newTerminal(t)
	for _, step := range [][2]string{
		{"alerts", "published after 40 ms: 48 alerts, 1 blind"},
		{"alerts --csv", "line,e,window,start,status\nline-0,64424509440,179900000,"},
		{"alerts --json", `"alerts":[{"line":"line-0","e":64424509440},`},
		{"alerts --blind --csv", "line\nline-900\n"},
		{"alerts --window 179900001", "error: window 179900001 is not decided yet"},
		{"windows --to 2027-01-03T18:14:00Z --csv", "179900000,2027-01-03T18:13:20Z,published,48,1,1,40"},
		{"status", "960 lines in 2 committees of 5"},
		{"verify", "No difference in 1 window."},
		{"incidents", "48 lines faulty"},
		{"network --csv", "region-0,,,48,1,0,960"},
		{"network --node node-0 --csv", "region-0,node-0,port-0,48,0,0,48"},
		{"network --region west", `error: there is no place "west"`},
		{"report --csv", "region,healthy_seconds,faulty_seconds,unmeasured_seconds,silenced_seconds,off_seconds\nregion-0,9110,480,82934410,0,0\n"},
		{"report --from 2027-01-03T18:13:22.5Z --to 2027-01-03T18:14:00Z --by line --csv", "line,healthy_seconds,faulty_seconds,unmeasured_seconds,silenced_seconds,off_seconds\nregion-0,node-0,port-0,line-0,0,7.5,30,0,0\n"},
		{"report --line line-900 --json", `"line":"line-900"},"healthy_seconds":0,"faulty_seconds":0,"unmeasured_seconds":86400,`},
		{"report --region west", "The inventory had no such line in that time."},
		{"report --by cable", "error: by must be one of [region node port line]"},
		{"incidents --state resolved", "No incidents."},
		{"incidents --state resolved --json", "[]\n"},
		{"incidents --state all --line line-3 --json", `"peak_lines":48`},
		{"ack 1", "by operator"},
		{"ack 9", "error: there is no incident 9"},
		{"note 1 =1+1\x1b[2J", `"=1+1\x1b[2J"`},
		{"events --after 2 --csv", ",noted,1,,operator,'=1+1"},
		{"incident 1 --lines", "line-47  true"},
		{"incident 1 --evidence", "collector-"},
		{"evidence line-3 --csv", "line-3,179900000,missing,,collector-"},
		{"history line-900 --from 2027-01-01T00:00:00Z", "blind"},
		{"history line-900 --since 36500d", "blind"},
		{"history line-900 --since 7", `error: --since: "7" is not a duration`},
		{"history line-900 --from 2027-01-01", `error: --from: "2027-01-01" is not a time with its zone`},
		{"history fleet line-900", `error: there is no folder "line-900"`},
		{"incident fleet 1", `error: <id>: "fleet" is not a whole number; the cluster's folder comes last`},
		{"admin evacuate fleet 1", `error: <committee>: "fleet" is not a whole number; the cluster's folder comes last`},
		{"silence --for 1h --reason work", "error: give --region"},
		{"silence --node node-0 --for 1h --reason work", "active"},
		{"incidents", "silenced"},
		{"unsilence 1 --json", `"state":"lifted"`},
		{"silences", "No silences."},
		{"suspects", "No suspects."},
	} {
		c.expect(step[0], "", step[1])
	}
}

func TestFlagsAndEnvironmentReplaceTheFolder(t *testing.T) {
	c := newTerminal(t)
	t.Setenv("QUORVET_DIR", "")
	c.expect("status", "", "error: name the cluster's folder")
	c.expect("status "+c.Dir, "", "leader")
	flags := fmt.Sprintf(" --aggregators %s --ca %s", c.Replicas[1].Address, filepath.Join(c.Dir, identity.CAFile))
	c.expect("status"+flags, "", "error: give --token-file")
	t.Setenv("QUORVET_TOKEN", c.Token(principal.Reader))
	c.expect("status"+flags, "", "as aggregator 1 sees it")
	c.expect("ack 1"+flags, "", "error: this needs an operator's token")
	c.Replicas[2].Kill()
	c.expect("verify"+flags, "", "error: replica "+c.Replicas[2].Address+" was not verified")
}

func TestTheTokenKeyChangesWithoutARestart(t *testing.T) {
	c := newTerminal(t)
	old := filepath.Join(t.TempDir(), "old.token")
	if err := os.WriteFile(old, []byte(c.run("admin token bo", "")), 0o600); err != nil {
		t.Fatal(err)
	}
	c.run("admin token cy", "")
	c.expect("admin revoke-token cy", "", "Revoked")
	renewed := func(name string) string {
		return "alerts --token-file " + filepath.Join(c.Dir, "tokens", name+".token")
	}
	for _, step := range [][2]string{
		{"admin rekey --finish", "error: no change of key"},
		{"admin rekey", "Issued 4 tokens again"},
		{"admin rekey", "Issued 4 tokens again"},
		{"alerts --token-file " + old, "48 alerts"},
		{renewed("bo"), "48 alerts"},
		{"admin rekey --finish", "Dropped"},
		{"alerts --token-file " + old, "error: the token was not issued by this cluster"},
		{renewed("bo"), "48 alerts"},
		{renewed("cy"), `error: the token of reader "cy" is revoked`},
		{"ack 1", "by operator"},
	} {
		c.expect(step[0], "", step[1])
	}
}

func TestABackupThatBreaksOffIsTakenFromAnotherAggregator(t *testing.T) {
	var asked atomic.Int32
	backup := string(must.Get(os.ReadFile("../../internal/raftlog/testdata/v1.backup")))
	c := terminal{apitest.New(t, apitest.Options{Wrap: func(http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if fmt.Fprint(w, backup[:100]); asked.Add(1) <= 2 {
				w.(http.Flusher).Flush()
				panic(http.ErrAbortHandler)
			}
			fmt.Fprint(w, backup[100:])
		})
	}}), t}
	file := filepath.Join(t.TempDir(), "backup")
	c.expect("backup "+file+" "+c.Dir, "", fmt.Sprintf("Saved %d bytes", len(backup)))
	if text, err := os.ReadFile(file); err != nil || string(text) != backup {
		t.Errorf("%q, %v", text, err)
	}
}

func TestRiskyCommandsAskFirst(t *testing.T) {
	c := newTerminal(t)
	const all = "quarantine collector-0,collector-1,collector-2,collector-3,collector-4,collector-5,collector-6,collector-7"
	c.expect(all, "", "error: not confirmed")
	c.expect(all, "no\n", "error: not confirmed")
	c.expect("suspects --quarantined", "", "No collector is in quarantine.")
	c.expect(all, "y\n", "In quarantine: 8. Lines blinded by this: 960.")
	c.expect("release collector-0", "", "Still in quarantine: 7.")

	c.expect("vouch --yes", "", "error: no aggregator is waiting")
	c.Replicas[1].Set(apitest.Recovering)
	c.expect("vouch", "", "error: not confirmed")
	c.expect("vouch", "yes\n", "no longer wait for voters [0]")
	if !c.Replicas[1].Serving() {
		t.Error("the waiting aggregator was not told")
	}
}

func TestATokenIsRevokedThoughItsRecordIsLost(t *testing.T) {
	c := newTerminal(t)
	for _, holder := range [][3]string{{"ana", "operator", "tokens"}, {"bob", "reader", "private"}} {
		token := filepath.Join(t.TempDir(), "token")
		must.Do(os.WriteFile(token, []byte(c.run("admin token "+holder[0]+" --role "+holder[1], "")), 0o600))
		must.Do(os.RemoveAll(filepath.Join(c.Dir, holder[2])))
		c.expect("alerts --token-file "+token, "", "48 alerts")
		if got := c.run("admin revoke-token "+holder[0], "n\n"); !strings.Contains(got, "not confirmed") {
			t.Errorf("without a yes, it printed %q", got)
		}
		c.expect("admin revoke-token "+holder[0], "y\n", "Revoked the "+holder[1])
		if got := c.run("alerts --token-file "+token, ""); !strings.Contains(got, "is revoked") {
			t.Errorf("the token still reads: %q", got)
		}
	}
}
