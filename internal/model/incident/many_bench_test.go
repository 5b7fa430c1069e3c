package incident_test

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// BenchmarkManyIncidents prints the slowest step in each phase of their life, and a sum of all changes, by which two
// builds can be shown to decide alike. Run it with -benchtime 1x.
func BenchmarkManyIncidents(b *testing.B) {
	const lines, cabinet = 2_000_000, 96
	builder, random := topology.NewBuilder(nil), rand.New(rand.NewPCG(1, 2))
	for line := range lines {
		place := topology.Place{Region: fmt.Sprint("r", line/80_000), Node: fmt.Sprint("n", line/cabinet), Port: fmt.Sprint("p", line%cabinet/8)}
		must.Get(builder.Add(fmt.Sprint("L", line), place))
	}
	epoch := epochOf(b, builder.Build())
	var tickets, pages []uint32
	for _, node := range random.Perm(lines / cabinet)[:8000] {
		tickets = append(tickets, span(node*cabinet, 3)...)
	}
	for _, line := range random.Perm(lines)[:50_000] {
		pages = append(pages, uint32(line))
	}
	for name, faulty := range map[string][]uint32{"tickets": tickets, "pages": pages} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				s, sum := newScene(b, lines), crc32.NewIEEE()
				s.epoch = epoch
				policy := map[string]string{"tickets": "{}", "pages": "page: [{label: tier=vip}]"}[name]
				s.label(policy, map[string][]uint32{"tier=vip": slices.Clone(faulty)})
				phase := func(name string, windows int, clear []uint32) {
					var worst time.Duration
					var changed int
					w := s.record(seen{clear: clear})
					for n := range int64(windows) {
						w.Window = s.window + n
						began := time.Now()
						changes := must.Get(s.tracker.Step(w, s.epoch))
						worst, changed = max(worst, time.Since(began)), changed+len(changes)
						for _, change := range changes {
							must.Do(json.NewEncoder(sum).Encode(change))
							fmt.Fprint(sum, incident.LinesOf(change.Joined), change.Left)
						}
					}
					s.window = w.Window
					fmt.Printf("%-28s %6d changes %6d ms, sum %08x\n", name, changed, worst.Milliseconds(), sum.Sum32())
				}
				phase("calm", 35, nil)
				phase("they open", 1, faulty)
				phase("they stand", 12, faulty)
				phase("they end", 40, nil)
				phase("they come back", 1, faulty)
				phase("a storm on every line", 3, span(0, lines))
				phase("it ends", 10, nil)
			}
		})
	}
}
