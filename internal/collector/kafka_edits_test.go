package collector

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorvet/quorvet/internal/collector/kafka"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

var editSeeds = flag.Int("edit-seeds", 6, "how many random stories of edits a collector that reads Kafka is put through")

// An editStory has lines that are plugged into nodes, and listed on them only later. Each link's state is sent once, as it changes.
type editStory struct {
	*plant
	statesKey string // after the node's name
	tags      string // of the states
	lines     [6]pluggedLine
}

type pluggedLine struct {
	node, listedOn int
	listed, down   bool
}

// inEditStory begins with only L0 listed. It has no state that is sent on change, and nothing suggests any.
func inEditStory(t *testing.T, statesKey string, hashed bool, test func(*editStory)) {
	inPlant(t, func(p *plant) {
		if p.nodes, p.partitions = 0, 3; hashed {
			p.choice = kafka.Choice{Hash: "murmur2", Keys: []string{"{node}", "{node}" + statesKey}}
		}
	}, func(p *plant) {
		s := &editStory{plant: p, statesKey: statesKey, tags: pick(statesKey == ":states", ",site=x", "")}
		s.lines[0].listed = true
		s.assign(s.listing())
		for line := 1; line < len(s.lines); line++ {
			s.plug(line, line%2)
		}
		s.play(2)
		test(s)
	})
}

func (s *editStory) listing() *wire.Assignment {
	a := assignment(0, nil)
	var nodes []string
	for line, l := range s.lines {
		if l.listed {
			a.Lines, nodes = append(a.Lines, fmt.Sprint("L", line)), append(nodes, nodeName(l.listedOn))
		}
	}
	a.Wiring = wire.WiringOf(len(nodes), func(position int) (_, _, _ string) { return "", nodes[position], "" })
	a.Nodes = slices.Compact(slices.Sorted(slices.Values(nodes)))
	s.t.Logf("%s: %v are listed on %v", time.Now().Format(time.TimeOnly), a.Lines, nodes)
	return a
}

func (s *editStory) list(line int) {
	s.lines[line].listed, s.lines[line].listedOn = true, s.lines[line].node
}

func (s *editStory) plug(line, node int) {
	s.lines[line].node = node
	s.set(line, false)
}

func (s *editStory) set(line int, down bool) {
	s.lines[line].down = down
	s.t.Logf("%s: L%d is %+v", time.Now().Format(time.TimeOnly), line, s.lines[line])
	point := fmt.Sprintf("interface,line=L%d%s oper-status=%q %d", line, s.tags, pick(down, "DOWN", "UP"), time.Now().UnixNano())
	s.queued = append(s.queued, kgo.KeyStringRecord(nodeName(s.lines[line].node)+s.statesKey, point))
	s.stream(time.Second)
}

// buryStates puts a node's states deeper than what is read back at once.
func (s *editStory) buryStates(node, mib int) {
	for range 2 * mib {
		s.queued = append(s.queued, kgo.KeyStringRecord(nodeName(node)+s.statesKey, "#"+strings.Repeat("x", 1<<19)))
	}
	s.stream(time.Second)
}

// play polls what shows no fault, and returns each listed line's story.
func (s *editStory) play(windows int) map[int]string {
	var reports []wire.Report
	for range 2 * windows {
		for line, l := range s.lines {
			if s.say(l.node, "port,line=L%d link_up=1", line); line > 0 {
				s.say(l.node, "interface,line=L%d %s", line, noErrors)
			}
		}
		reports = append(reports, s.stream(window/2)...)
	}
	stories := map[int]string{}
	for line, l := range s.lines {
		if l.listed {
			stories[line] = story(reports, uint32(len(stories)))
		}
	}
	return stories
}

// wantTrueVerdicts is for when all lines are listed where they are. None that is down may read healthy meanwhile.
// It plays some windows, and more for as long as the past is being read for a line, up to five minutes.
func (s *editStory) wantTrueVerdicts(windows int) {
	s.t.Helper()
	stories := s.play(windows)
	for tries := 0; tries < 10 && anyEndsBlind(stories); tries++ {
		for line, more := range s.play(3) {
			stories[line] += more
		}
	}
	for line, got := range stories {
		if wantLetters(s.t, got, pick(s.lines[line].down, `[A?]*A`, `[A.?]*\.`)); s.t.Failed() {
			s.t.Fatalf("L%d is %+v", line, s.lines[line])
		}
	}
}

func anyEndsBlind(stories map[int]string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(stories)), func(got string) bool { return strings.HasSuffix(got, "?") })
}

func TestACommitteesFirstStatesAreReadBack(t *testing.T) {
	inEditStory(t, "", true, func(s *editStory) {
		s.set(2, true)
		s.list(2)
		s.list(4)
		s.assign(s.listing())
		s.wantTrueVerdicts(3)
	})
}

func TestALineWithoutHeartbeatsIsReadBackBesideLinesWithThem(t *testing.T) {
	inEditStory(t, "", true, func(s *editStory) {
		s.set(2, true)
		s.buryStates(0, 16)
		for range 12 {
			s.set(0, false)
			s.play(1)
		}
		s.list(2)
		s.assign(s.listing())
		s.wantTrueVerdicts(3)
	})
}

func TestALineWaitsForAPartitionThatHasOnlyItsStates(t *testing.T) {
	inEditStory(t, ":states", true, func(s *editStory) {
		s.set(2, true)
		s.buryStates(0, 20)
		s.list(2)
		s.assign(s.listing())
		s.wantTrueVerdicts(3)
	})
}

// Until it is known to have worked, it would pass for an unused port.
func TestALineWaitsForTheRecordThatShowsItsDeadLinkUp(t *testing.T) {
	inEditStory(t, "", true, func(s *editStory) {
		s.buryStates(0, 20)
		s.set(2, true)
		s.list(2)
		s.assign(s.listing())
		s.wantTrueVerdicts(3)
	})
}

func TestALineThatIsGivenAnotherNodeHasItsStatesReadBack(t *testing.T) {
	t.Parallel()
	for _, whileOff := range []bool{false, true} {
		for node := 2; node < 6; node++ { // Some share a partition with the old one.
			t.Run(fmt.Sprint(node, whileOff), func(t *testing.T) {
				inEditStory(t, "", true, func(s *editStory) {
					s.list(2)
					s.assign(s.listing())
					s.wantTrueVerdicts(3)
					s.plug(2, node)
					s.set(2, true)
					s.buryStates(node, 12)
					s.play(1)
					if s.list(2); whileOff {
						s.stop()
						s.start(s.t, s.listing())
					} else {
						s.assign(s.listing())
					}
					s.wantTrueVerdicts(3)
				})
			})
		}
	}
}

func TestAStateFromAFormerNodeDoesNotEndTheSearchOfAWholeTopic(t *testing.T) {
	t.Parallel()
	for node := 2; node < 5; node++ {
		t.Run(fmt.Sprint(node), func(t *testing.T) {
			inEditStory(t, "", false, func(s *editStory) {
				s.plug(2, node)
				s.set(2, true)
				s.buryStates(node, 16)
				s.lines[0].listed = false // So no line lacks a state, once that one has been found.
				s.list(2)
				s.assign(s.listing())
				s.wantTrueVerdicts(3)
			})
		})
	}
}

func TestAWrongNodeThatIsCorrectedLosesNoState(t *testing.T) {
	t.Parallel()
	for wrong := 2; wrong < 6; wrong++ {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			inEditStory(t, "", true, func(s *editStory) {
				s.list(2)
				for _, node := range []int{0, wrong, 0} {
					s.lines[2].listedOn = node
					s.assign(s.listing())
					s.play(2)
				}
				s.wantTrueVerdicts(1)
			})
		})
	}
}

// Its records were read all along, so it needs no past.
func TestAMoveAmongACommitteesOwnNodesForgetsNothing(t *testing.T) {
	inEditStory(t, "", true, func(s *editStory) {
		s.list(1)
		s.list(2)
		s.assign(s.listing())
		s.wantTrueVerdicts(3)
		s.plug(2, 1)
		s.play(1)
		s.expire()
		s.list(2)
		s.assign(s.listing())
		wantLetters(s.t, s.play(3)[2], `\.+`)
	})
}

// That release did not save its nodes, so none may be taken for new.
func TestAPlaceOfVersion4LosesNoState(t *testing.T) {
	inEditStory(t, "", true, func(s *editStory) {
		s.list(2)
		s.assign(s.listing())
		s.wantTrueVerdicts(3)
		s.stream(time.Second)
		s.expire()
		s.stop()
		saved := must.Get(disk(s.data).read(kafkaFile))
		old := regexp.MustCompile(`,"nodes":\[.*?\]|,"found":\d`).ReplaceAll(bytes.Replace(saved, []byte(`"version":5`), []byte(`"version":4`), 1), nil)
		if !bytes.Contains(old, []byte(`"version":4`)) || len(old) == len(saved) {
			s.t.Fatalf("it saved %s", saved)
		}
		must.Do(disk(s.data).write(kafkaFile, old))
		s.start(s.t, s.listing())
		wantLetters(s.t, s.play(3)[2], `\.+`)
	})
}

func TestNoEditHidesAStateInKafka(t *testing.T) {
	t.Parallel()
	for seed := range *editSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dice := rand.New(rand.NewPCG(uint64(seed), 77))
			inEditStory(t, []string{"", ":states", "_states"}[seed%3], seed%4 != 3, func(s *editStory) {
				for _, line := range dice.Perm(len(s.lines) - 1) { // Each has one outage at most, since a line that flaps is blind between them.
					s.editAtRandom(dice, line+1)
					s.wantTrueVerdicts(3)
				}
			})
		})
	}
}

func (s *editStory) editAtRandom(dice *rand.Rand, line int) {
	if dice.IntN(2) == 0 {
		s.list(line)
		s.assign(s.listing())
		s.wantTrueVerdicts(3)
	}
	if dice.IntN(3) > 0 {
		s.plug(line, dice.IntN(6))
	}
	if dice.IntN(3) > 0 {
		s.set(line, true)
	}
	if dice.IntN(5) == 0 {
		s.buryStates(s.lines[line].node, 12)
	}
	s.play(dice.IntN(3))
	s.list(line)
	if dice.IntN(3) == 0 {
		s.stop()
		s.start(s.t, s.listing())
	} else {
		s.assign(s.listing())
	}
}

func TestKeysWithAnUnderscoreAreAdvisedAndCanBeStated(t *testing.T) {
	t.Parallel()
	for name, choice := range map[string]kafka.Choice{"advised": {}, "stated": {Hash: "murmur2", Keys: []string{"{node}_access_lines"}}} {
		t.Run(name, func(t *testing.T) {
			inPlant(t, func(p *plant) {
				p.choice, p.keyOf = choice, func(node int) []byte { return []byte(nodeName(node) + "_access_lines") }
			}, func(p *plant) {
				if p.warm(); choice.Hash == "" {
					p.wantLogged("INFO", `"--kafka-hash murmur2 --kafka-keys {node}_access_lines"`)
				} else if p.read().Partitions > 4 || strings.Contains(p.log.String(), "--kafka-") {
					p.t.Errorf("it follows %d partitions, and logs:\n%s", p.read().Partitions, p.log.String())
				}
			})
		})
	}
}

// inGrownTopic has L1 come up while one of its keys is in partition 0, and go down once that has moved to 1. A new collector then reads both.
func inGrownTopic(t *testing.T, statesKey string, check func(t *testing.T, story string)) {
	var grown atomic.Int32
	inPlant(t, func(p *plant) {
		p.nodes, p.partitions = 0, 3
		p.partitioner = kgo.StickyKeyPartitioner(func(key []byte, _ int) int { return pick(string(key) == nodeName(0)+statesKey, int(grown.Load()), 2) })
	}, func(p *plant) {
		s := &editStory{plant: p, statesKey: statesKey}
		s.stop()
		s.set(1, false)
		s.play(1)
		grown.Store(1)
		s.set(1, true)
		s.buryStates(0, 16)
		time.Sleep(time.Hour)
		s.list(1)
		s.data = s.t.TempDir()
		s.start(s.t, s.listing())
		check(s.t, s.play(6)[1])
	})
}

func TestAStateFromBeforeATopicGrewDoesNotEndTheSearch(t *testing.T) {
	inGrownTopic(t, "", func(t *testing.T, got string) { wantLetters(t, got, `\?*A+`) })
}

// No record says that a key which carries only states has gone to another partition.
func TestKnownIssueAStateUnderItsOwnKeyFromBeforeATopicGrewHidesADeeperOne(t *testing.T) {
	inGrownTopic(t, ":states", func(t *testing.T, got string) {
		knownbug.Shows(t, strings.HasSuffix(got, "..."), "a line whose link is down reads %s", got)
	})
}
