// Package variant builds the product with a few lines replaced, by `go build
// -overlay`, so that the product itself needs no test hooks. It must run inside
// the module.
package variant

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

const module = "github.com/quorvet/quorvet"

// Patch replaces text that occurs once in a file. The new text may use package rig.
type Patch struct{ File, Old, New string }

// Rigged gives an aggregator the clock, the disk and the source address of package rig.
var Rigged = []Patch{
	{"internal/support/clock/clock.go", "return time.Now().Round(0)", "return time.Now().Round(0).Add(rig.ClockSkew())"},
	{"internal/raftlog/folder.go", "files = vfs.Default", "files = rig.Disk()"},
	{"internal/aggregator/host.go", "new(net.Dialer)", "(&net.Dialer{LocalAddr: rig.SourceAddress()})"},
}

// SkewedCollectors lets the environment set a collector's clock wrong.
var SkewedCollectors = []Patch{
	{"internal/collector/uplink/clock.go", "Add(time.Since(c.origin)", "Add(rig.CollectorSkew() + time.Since(c.origin)"},
	{"internal/collector/uplink/clock.go", "Add(t.Sub(c.origin)", "Add(rig.CollectorSkew() + t.Sub(c.origin)"},
}

// Mutants are broken builds, which the checker must catch.
var Mutants = map[string][]Patch{
	"no-fsync": {{"internal/raftlog/store.go", "s.db.LogData(nil, pebble.Sync)", "s.db.LogData(nil, pebble.NoSync)"}},
	"no-guard": {{"internal/raftlog/core/node.go", "n.guard = newGuard(n)", ""}},
	// The leader applies each entry as it appends it, and tells Raft nothing of that.
	"early-serve": {
		{"internal/raftlog/core/node.go", "case m.GetTo() == raft.LocalAppendThread:", `case m.GetTo() == raft.LocalAppendThread:
				for _, e := range m.GetEntries() {
					if step := new(assembler).step(e); n.established() && step.Command != nil {
						step.entry = nil
						n.out.Steps = append(n.out.Steps, step)
					}
				}`},
		{"internal/raftlog/core/storage.go", "func (n *Node) Applied(s Step) {", "func (n *Node) Applied(s Step) {\nif s.entry == nil { return }"},
	},
	// Notes and acknowledgements are confirmed before they are committed.
	"early-confirm": {{"internal/aggregator/api/incidents.go", "if _, err := s.submit(c, command);", "go s.submit(c, command)\nif err := error(nil);"}},
	// An incident never shows its acknowledgement, though its history does.
	"hides-ack": {{"internal/aggregator/api/incidents.go", "(*client.Stamp)(i.Acknowledged)", "nil"}},
	// Every set is said to have been committed in time.
	"false-label": {{"internal/model/state/chain.go", "func (s *AppendRecord) apply(c *change) ([]byte, error) {", `func (s *AppendRecord) apply(c *change) ([]byte, error) {
		s.Deferred, s.NowMS = false, min(s.NowMS, c.head.Schedule.Close(s.Window).UnixMilli()+14_000);`}},
	// A JSON report's lines without data count as normal.
	"json-all-clear":   {{"internal/aggregator/ingest/json.go", "range r.NoData {", "range r.NoData[:0] {"}},
	"no-clock-warning": {{"internal/aggregator/health.go", "offset.Abs() > time.Second", "false"}},
	"no-quarantine":    {{"internal/model/state/head.go", "Excluded(active *ActiveEpoch, committee int) (seats uint64) {", "Excluded(active *ActiveEpoch, committee int) (seats uint64) {\nreturn 0"}},
	// The windows between a backup and its restore are decided a second time.
	"decides-again": {{"internal/model/state/restore.go", "return (&Lose{Through: r.Through}).apply(c)", "return c.saveSetup()"}},

	// These are hunted in simulated time.
	"no-undecided":   {{"internal/model/state/decide.go", "lists, only := ", "undecided = nil\nlists, only := "}},
	"minority-off":   {{"internal/model/fdr/merge.go", "int(w.off[line]) >= need", "int(w.off[line]) >= need-1"}},
	"off-is-healthy": {{"internal/model/fdr/merge.go", "view.Off = append(view.Off, uint32(line))", ""}},
	"off-is-blind":   {{"internal/model/fdr/merge.go", "w.off[line]++", "_ = line"}},
	"minority-place": {
		{"internal/model/fdr/places.go", "for len(lists) >= r.need {", "for enough := len(lists) >= r.need; enough && len(lists) > 0; {"},
		{"internal/model/fdr/places.go", "e >= r.least {", "len(votes) >= max(1, r.need-1) {\ne = max(e, r.Calibrate(slices.Min(votes)))"},
	},
	"no-dead-places": {{"internal/model/pooled/rank.go", "sums[i].lines < size", "sums[i].lines <= size"}},
	"no-late-alerts": {{"internal/model/state/late.go", "complete bool) *Late {", "complete bool) *Late {\nalerts = nil"}},
	// The set waits for every report, or for the cutoff.
	"waits-for-all": {{"internal/aggregator/window/tally.go", "t.steppedAt = m.now", `for _, c := range t.committees {
			if t.phase == gathering && c.merged != c.counted && m.now.Sub(m.start) < wire.Cutoff { return nil }
		}
		t.steppedAt = m.now`}},
	// Overdue windows wait for half a minute after an outage.
	"waits-for-backlog": {{"internal/aggregator/window/commit.go", "through >= next && next > old", "through >= next && next > old && now.Sub(all.backlog.Resumed) > 3*wire.Cutoff"}},
	// A missed window's list ends without its reports.
	"no-backlog": {{"internal/aggregator/window/turn.go", "t.phase, t.byOwners = pulling,", "t.phase, t.byOwners = ended,"}},
	// A missed window's list gets only its clear faults.
	"no-late-ranking": {{"internal/aggregator/window/weak.go", "e.level >= least", "e.level >= least && false"}},
	// An operator's command is applied, whatever has overtaken it.
	"unguarded": {{"internal/model/state/guard.go", "return nil, ErrOvertaken", "_ = ErrOvertaken"}},
}

// Build compiles a main package of the module, such as "cmd/quorvet", into binary.
func Build(binary, pkg string, patches []Patch) error {
	scratch, err := os.MkdirTemp("", "quorvet-overlay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	patched, err := Apply(patches)
	if err != nil {
		return err
	}
	replace := map[string]string{}
	for path, text := range patched {
		replace[path] = filepath.Join(scratch, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return err
		}
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace}) // Strings always encode.
	overlayPath := filepath.Join(scratch, "overlay.json")
	if err := os.WriteFile(overlayPath, overlay, 0o600); err != nil {
		return err
	}
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o", binary, module+"/"+pkg).CombinedOutput(); err != nil {
		return fmt.Errorf("building %s: %w\n%s", filepath.Base(binary), err, output)
	}
	return nil
}

var packageClause = regexp.MustCompile(`(?m)^package \w+$`)

// Apply returns the patched text of each file, by its absolute path.
func Apply(patches []Patch) (map[string]string, error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", module).Output()
	if err != nil {
		return nil, fmt.Errorf("this must run inside the source tree, with Go installed: %w", err)
	}
	patched := map[string]string{}
	for _, patch := range patches {
		path := filepath.Join(strings.TrimSpace(string(root)), patch.File)
		if patched[path] == "" {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			patched[path] = string(text)
		}
		if count := strings.Count(patched[path], patch.Old); count != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once: update audit/variant", patch.File, patch.Old, count)
		}
		patched[path] = strings.Replace(patched[path], patch.Old, patch.New, 1)
		if strings.Contains(patch.New, "rig.") && !strings.Contains(patched[path], "/audit/rig") {
			patched[path] = packageClause.ReplaceAllString(patched[path], `$0; import "`+module+`/audit/rig"`)
		}
	}
	return patched, nil
}
