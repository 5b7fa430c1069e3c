package collector

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// L0 goes off while the stream is held up. So does L1, but it comes back and is then cut. Each cause is sent once.
func TestACauseThatKafkaBringsLateCountsForItsOwnOutage(t *testing.T) {
	t.Parallel()
	for name, holdUp := range map[string]func(*plant) (end func()){
		"the producers wait": func(p *plant) func() { p.holding = true; return func() { p.holding = false } },
		"the brokers stall":  hitches["the brokers stall"],
		"a restart":          func(p *plant) func() { p.stop(); return func() { p.restartAfter(0) } },
	} {
		for _, causesKey := range []string{"", ":radius", ":aaa"} {
			for _, onChange := range []bool{false, true} {
				t.Run(fmt.Sprint(name, causesKey, onChange), func(t *testing.T) {
					inPlant(t, func(p *plant) { p.nodes, p.partitions = 0, 4 }, func(p *plant) {
						s := &causeStory{plant: p, causesKey: causesKey, onChange: onChange}
						s.set(0, true)
						s.set(1, true)
						s.play(5)
						end := holdUp(p)
						s.hangUp(0)
						s.hangUp(1)
						s.play(3)
						s.set(1, true)
						s.play(3)
						s.set(1, false)
						s.play(4)
						end()
						s.play(4)
						before := len(p.sent())
						s.play(3)
						wantStory(p.t, p.sent()[before:], 1, `A+`)
						for _, r := range p.sent()[before:] {
							if !slices.Contains(r.Off, 0) {
								p.t.Fatalf("L0 is not off, and reads %s", story(p.sent(), 0))
							}
						}
					})
				})
			}
		}
	}
}

type causeStory struct {
	*plant
	causesKey string // after the node's name
	onChange  bool   // the links' states are not polled
	up        [2]bool
}

func (s *causeStory) set(line int, up bool) {
	if s.up[line] = up; s.onChange {
		s.setLink(line, pick(up, "UP", "DOWN"))
	}
}

func (s *causeStory) hangUp(line int) {
	s.set(line, false)
	point := fmt.Sprintf(`radius,line=L%d Acct-Terminate-Cause="User-Request" %d`, line, time.Now().UnixNano())
	s.queued = append(s.queued, kgo.KeyStringRecord(nodeName(0)+s.causesKey, point))
}

func (s *causeStory) play(windows int) {
	for range 2 * windows {
		for line, up := range s.up {
			s.say(0, "port,line=L%d %s %d", line, pick(s.onChange, "in_errors=7", pick(up, "link_up=1", "link_up=0")), time.Now().UnixNano())
		}
		s.stream(window / 2)
	}
}
