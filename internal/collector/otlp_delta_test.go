package collector

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// A sumSender writes one monotonic sum for each of 8 lines, as OTLP in JSON, once a window.
type sumSender struct {
	*bench
	data, name string
	count      func(line int) int // since the last poll
	cumulative bool
	noStart    bool
	totals     [8]int
	noise      *rand.Rand // outlasts the collector's restarts
}

// newSumSender counts a steady million a poll.
func newSumSender(t *testing.T, data, name string) *sumSender {
	s := &sumSender{bench: newBenchWith(t, data, assignment(0, names(0, 8)), nil), data: data, name: name, noise: rand.New(rand.NewPCG(3, 4))}
	s.count = func(int) int { return 1_000_000 + s.noise.IntN(20_000) }
	return s
}

func (s *sumSender) restartCollector() {
	s.stop()
	s.bench = newBenchWith(s.t, s.data, assignment(0, s.polled), nil)
}

// onlyOnL2 counts so many a poll on that line, and none on the others.
func onlyOnL2(n int) func(int) int {
	return func(line int) int { return map[int]int{2: n}[line] }
}

// next waits a window, and returns the request for it.
func (s *sumSender) next() string {
	start, temporality := time.Now().UnixNano(), 1
	time.Sleep(window)
	if s.noStart || s.cumulative {
		start = 0
	}
	var points []string
	for i, line := range s.polled {
		value := s.count(i)
		if s.totals[i] += value; s.cumulative {
			value, temporality = s.totals[i], 2
		}
		points = append(points, fmt.Sprintf(`{"startTimeUnixNano":"%d","timeUnixNano":"%d","asInt":"%d","attributes":[{"key":"line","value":{"stringValue":%q}}]}`,
			start, time.Now().UnixNano(), value, line))
	}
	return fmt.Sprintf(`{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":%q,"sum":{"aggregationTemporality":%d,"isMonotonic":true,"dataPoints":[%s]}}]}]}]}`,
		s.name, temporality, strings.Join(points, ","))
}

func (s *sumSender) deliver(bodies ...string) {
	for _, body := range bodies {
		if got := request(s.handler, http.MethodPost, "/v1/metrics", body, "Content-Type", "application/json"); got.Code != http.StatusOK {
			s.t.Fatalf("got %d %s", got.Code, got.Body)
		}
	}
}

func (s *sumSender) run(windows int) {
	for range windows {
		s.deliver(s.next())
	}
}

func TestVerdictsOnDeltasOutlastACollectorsRestart(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, name := range []string{"rx.bytes", "if.in.errors"} {
		synctest.Test(t, func(t *testing.T) {
			s := newSumSender(t, t.TempDir(), name)
			steady := s.count
			fault := func(line int) int { return steady(line) - onlyOnL2(500_000)(line) }
			if name == "if.in.errors" {
				s.count, fault = onlyOnL2(0), onlyOnL2(2000)
			}
			s.run(100)
			s.count = fault
			s.run(10)
			s.restartCollector()
			for range 20 {
				s.run(1)
				s.wantLast([]uint32{2}, nil)
			}
		})
	}
}

// loseEveryOther has a healthy plant lose ten requests, and counts the alerts.
func loseEveryOther(t *testing.T, noStart bool) (alerting int) {
	synctest.Test(t, func(t *testing.T) {
		s := newSumSender(t, "", "rx.bytes")
		s.noStart = noStart
		s.run(100)
		for range 10 {
			s.next()
			s.run(1)
		}
		s.run(20)
		s.wantLast(nil, nil)
		alerting, _ = s.troubled(0)
	})
	return alerting
}

func TestLostDeltasAreNoDropInTraffic(t *testing.T) {
	t.Parallel()
	if alerting := loseEveryOther(t, false); alerting > 0 {
		t.Errorf("healthy lines alerted %d times", alerting)
	}
}

func TestLostDeltasWithoutStartTimesAreNoDropInTraffic(t *testing.T) {
	t.Parallel()
	if alerting := loseEveryOther(t, true); alerting > 0 {
		t.Errorf("healthy lines alerted %d times", alerting)
	}
}

// byTemporality plays one story with cumulative sums, and then with deltas.
func byTemporality(t *testing.T, name string, story func(*sumSender) int) (cumulative, delta int) {
	for _, outcome := range []*int{&cumulative, &delta} {
		synctest.Test(t, func(t *testing.T) {
			s := newSumSender(t, t.TempDir(), name)
			s.cumulative = outcome == &cumulative
			*outcome = story(s)
		})
	}
	return cumulative, delta
}

func TestErrorsInOvertakenDeltasAlert(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, noStart := range []bool{false, true} {
		cumulative, delta := byTemporality(t, "if.in.errors", func(s *sumSender) int {
			s.noStart, s.count = noStart, onlyOnL2(0)
			s.run(100)
			s.count = onlyOnL2(2000)
			held := []string{s.next(), s.next(), s.next()}
			s.count = onlyOnL2(0)
			s.run(1)
			s.deliver(held...)
			s.run(20)
			s.wantLast(nil, nil)
			alerting, _ := s.troubled(0)
			return alerting
		})
		if cumulative == 0 || delta != cumulative {
			t.Errorf("noStart %t: 6,000 errors alerted in %d windows as deltas, and in %d as a cumulative sum", noStart, delta, cumulative)
		}
	}
}

func TestABacklogOfDeltasIsNoChangeInTraffic(t *testing.T) {
	t.Parallel()
	for _, noStart := range []bool{false, true} {
		for _, noise := range []int{20_000, 400_000} {
			synctest.Test(t, func(t *testing.T) {
				s := newSumSender(t, "", "rx.bytes")
				s.noStart, s.count = noStart, func(int) int { return 1_000_000 + s.noise.IntN(noise) }
				s.run(100)
				for _, backlog := range []int{1, 3, 7, 12} {
					before := len(s.sent())
					var held []string
					for range backlog {
						held = append(held, s.next())
					}
					s.run(1)
					s.deliver(slices.Concat(held, held)...)
					s.run(20)
					if alerting, _ := s.troubled(before); alerting > 0 {
						t.Errorf("noStart %t, noise %d: a backlog of %d alerted %d times", noStart, noise, backlog, alerting)
					}
				}
			})
		}
	}
}

func TestABacklogOfDeltasHidesNoOutage(t *testing.T) {
	t.Parallel()
	for _, noStart := range []bool{false, true} {
		for _, overtakers := range []int{1, 3} {
			synctest.Test(t, func(t *testing.T) {
				s := newSumSender(t, "", "rx.bytes")
				s.noStart = noStart
				s.run(100)
				steady, held := s.count, []string{s.next(), s.next(), s.next()}
				s.count = func(line int) int { return steady(line) - onlyOnL2(900_000)(line) }
				s.run(overtakers)
				s.deliver(held...)
				for polls := overtakers + 1; polls < 15; polls++ {
					if s.run(1); polls > 2 { // A cumulative sum alerts from then too.
						s.wantLast([]uint32{2}, nil)
					}
				}
			})
		}
	}
}

func TestARestartOrAWrongDateBlindsDeltasNoMoreThanTotals(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	misdate := func(by time.Duration, requests int) func(*sumSender) {
		return func(s *sumSender) {
			for range requests {
				body := s.next()
				s.deliver(strings.ReplaceAll(body, fmt.Sprint(time.Now().UnixNano()), fmt.Sprint(time.Now().Add(by).UnixNano())))
			}
		}
	}
	for name, upset := range map[string]func(*sumSender){
		"a restart": (*sumSender).restartCollector,
		"two restarts": func(s *sumSender) {
			s.restartCollector()
			s.run(1)
			s.restartCollector()
		},
		"a date an hour ahead":    misdate(time.Hour, 1),
		"three of them":           misdate(time.Hour, 3),
		"a date 45 seconds ahead": misdate(45*time.Second, 1),
	} {
		for _, noStart := range []bool{false, true} {
			cumulative, delta := byTemporality(t, "widgets", func(s *sumSender) int {
				s.noStart = noStart
				s.run(110)
				s.wantLast(nil, nil)
				upset(s)
				before := len(s.sent())
				s.run(20)
				s.wantLast(nil, nil)
				alerting, blind := s.troubled(before)
				if alerting > 0 {
					t.Errorf("after %s, %d windows alerted", name, alerting)
				}
				return blind
			})
			if delta > cumulative {
				t.Errorf("after %s, noStart %t: blind %d times by deltas and %d by cumulative sums", name, noStart, delta, cumulative)
			}
		}
	}
}

// Each program counts from zero, so their totals differ.
func TestAnSDKMayChangeHostsWhileItsLinesAreWell(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, totals := newBench(t, "", assignment(0, names(0, 1))), map[string]int{}
		from := func(rates map[string]int) func(int) []string {
			return func(int) (rows []string) {
				noise := 1000 + b.random.IntN(50)
				for _, host := range slices.Sorted(maps.Keys(rates)) {
					totals[host] += rates[host] * noise
					rows = append(rows, fmt.Sprintf("if,host.name=%s rx_bytes=%d", host, totals[host]))
				}
				return rows
			}
		}
		b.send(40, from(map[string]int{"a": 100}))
		for _, rates := range []map[string]int{{"a": 100, "b": 100}, {"b": 100}, {"b": 100, "c": 100}} {
			if alerting, blind := b.send(5, from(rates)); alerting+blind > 0 {
				t.Errorf("with %v, %d windows alerted and %d were blind", rates, alerting, blind)
			}
		}
		if alerting, _ := b.send(10, from(map[string]int{"b": 100, "c": 0})); alerting < 8 { // It was a second target after all.
			t.Errorf("%d of 10 windows alerted", alerting)
		}
	})
}

// The first delta of all had no errors, and its rate must not stand in for a later one.
func TestAChangeOfConfigHidesNoDelta(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSumSender(t, "", "crc.errors")
		s.count = onlyOnL2(0)
		s.run(40)
		s.count = onlyOnL2(5000)
		s.run(10)
		before := len(s.sent())
		for i := range 8 {
			s.takeMetricConfig(fmt.Sprintf("version: 1\nmetrics: {other%d: {ignore: true}}", i))
			s.run(1)
		}
		wantStory(t, s.sent()[before:], 2, `A+`)
	})
}

// An SDK that observes a device's counter gives the whole total as its first delta.
func TestASendersFirstDeltaAfterItsRestartRaisesNoAlert(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"crc.errors", "in.octets"} {
		synctest.Test(t, func(t *testing.T) {
			s := newSumSender(t, "", name)
			usual := s.count
			s.run(60)
			s.count = func(line int) int { return 100 * s.totals[line] }
			s.run(1)
			s.count = usual
			s.run(20)
			wantStory(t, s.sent()[50:], 2, `\.+\?{0,2}\.+`)
		})
	}
}

// A sender's first delta may have a device's whole total, or a whole poll's count in a part of its time.
func TestASenderThatKeepsRestartingChangesNoVerdict(t *testing.T) {
	t.Parallel()
	for _, wholeTotal := range []bool{false, true} {
		for _, length := range []time.Duration{0, window / 2, window} {
			synctest.Test(t, func(t *testing.T) {
				s := newSumSender(t, "", "in.octets")
				steady := s.count
				s.run(60)
				stopped := func(line int) int { return pick(line == 2, 0, steady(line)) }
				s.count = stopped
				s.run(10)
				before, totals := len(s.sent()), s.totals
				if wholeTotal {
					s.count = func(line int) int { return totals[line] }
				}
				for range 6 {
					time.Sleep(window / 3)
					began := time.Now()
					s.deliver(strings.ReplaceAll(s.next(), fmt.Sprint(began.UnixNano()), fmt.Sprint(began.Add(window-length).UnixNano())))
				}
				s.count = stopped
				s.run(10)
				wantStory(t, s.sent()[before:], 1, `[.?]+\.{7}`)
				wantStory(t, s.sent()[before:], 2, `[A?]+A{7}`)
			})
		}
	}
}

func TestALineIsBlindWithoutItsDeltasIfZeroWouldBeAFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, want := range map[string]string{"in.octets": `\?+`, "crc.errors": `\.+`} {
		synctest.Test(t, func(t *testing.T) {
			s := newSumSender(t, t.TempDir(), name)
			play := func(windows int, idle bool) {
				for range windows {
					if body := s.next(); !idle {
						s.deliver(body)
					}
					s.write("port,line=L2 link_up=1")
				}
			}
			play(40, false)
			play(5, true)
			wantStory(t, s.sent()[43:], 2, want)
			s.restartCollector()
			play(5, true)
			wantStory(t, s.sent()[1:], 2, want)
			play(5, false)
			wantStory(t, s.sent()[8:], 2, `\.+`)
		})
	}
}

// Such a sender reads its clock once for a delta's end, and again for the next one's start.
func TestDeltasThatStartAMomentLateAreCounted(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{1, time.Millisecond, 16 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			s := newSumSender(t, "", "in.octets")
			s.run(40)
			steady := s.count
			s.count = func(line int) int { return pick(line == 2, 0, steady(line)) }
			for range 15 {
				time.Sleep(late)
				s.run(1)
			}
			wantStory(t, s.sent()[40:], 1, `\.+`)
			wantStory(t, s.sent()[40:], 2, `.{0,3}A+`)
		})
	}
}

// One sender restarts at each poll, and takes just one poll to do so. Its first delta has the device's whole total.
// The other is of a line with a flood of errors, which must alert, and loses every second write.
func TestKnownIssueASenderOfDeltasWhoseRestartsKeepItsBeatLooksLikeAFloodOfErrors(t *testing.T) {
	t.Parallel()
	var writes [2][]string
	for world, restarts := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := newSumSender(t, "", "crc.errors")
			s.run(60)
			totals := s.totals
			s.count = func(line int) int { return totals[line] }
			for range 8 {
				if restarts {
					time.Sleep(window)
				} else {
					s.next()
				}
				writes[world] = append(writes[world], s.next())
				s.deliver(writes[world][len(writes[world])-1])
			}
			if got := story(s.sent()[60:], 1); restarts {
				knownbug.Shows(t, strings.Contains(got, "A"), "the healthy line reads %s", got)
			} else {
				wantLetters(t, got, `.*A.*`)
			}
		})
	}
	if !slices.Equal(writes[0], writes[1]) {
		t.Error("the two senders wrote different points")
	}
}

// Each restart takes just one poll, and its first delta has the device's whole total.
func TestASenderOfDeltasWhoseRestartsKeepItsBeatRaisesNoAlertOnTraffic(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSumSender(t, "", "in.octets")
		s.run(60)
		totals, steady := s.totals, s.count
		s.count = func(line int) int { return totals[line] }
		for range 8 {
			time.Sleep(window)
			s.run(1)
		}
		s.count = steady
		s.run(30)
		wantStory(t, s.sent()[60:], 1, `[.?]+\.{20}`)
	})
}
