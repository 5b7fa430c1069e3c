package places

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// restartFrom has the port's test go on from an earlier save, through its file's form.
func (p *port) restartFrom(saved Saved) {
	var read Saved
	must.Do(json.Unmarshal(must.Get(json.Marshal(saved)), &read))
	p.start()
	p.Restore(read)
}

// pollEvery is poll with so many windows between the polls. It counts the polls that found the port worse.
func (p *port) pollEvery(windows int64, polls int, dB float64) (found int) {
	for range polls {
		p.window += windows - 1
		p.detector.Close(p.window)
		found += p.poll(1, dB)
	}
	return found
}

// Its fibre is cut, and spliced badly half an hour later.
func TestAPortThatComesBackFromAnOutageWithLessLightIsFound(t *testing.T) {
	p := newPort()
	p.poll(400, 0)
	p.window += 180
	if _, found := p.poll(3, -1.2), p.poll(60, -1.2); found != 60 {
		t.Errorf("a loss of 1.2 dB is found in %d of 60 polls", found)
	}
}

// The pause is an outage of the port, or of the collector, which may have crashed some polls after its last save.
func TestAPortsLevelIsKeptThroughRandomPauses(t *testing.T) {
	random := rand.New(rand.NewPCG(83, 1))
	for range 20 {
		p, every := newPort(), []int64{1, 6, 30}[random.IntN(3)]
		away, loss, crashes := random.Int64N(180), []float64{0, 1.2 + random.Float64()}[random.IntN(2)], random.IntN(2) == 0
		p.pollEvery(every, 250, 0)
		saved := p.Save()
		if crashes {
			p.pollEvery(every, random.IntN(3), -loss)
			p.restartFrom(saved)
		}
		p.window += away
		early := p.pollEvery(every, 4, -loss)
		found, repaired := p.pollEvery(every, 20, -loss), p.pollEvery(every, 2, 0)
		if loss == 0 && early+found+repaired > 0 || loss > 0 && found != 20 {
			t.Fatalf("polled every %d windows, away for %d, crash %v: a loss of %.1f dB is found in %d of 20 polls", every, away, crashes, loss, found)
		}
		if later := p.pollEvery(every, 20, 0); later > 0 {
			t.Fatalf("polled every %d windows: a repaired port is found in %d polls", every, later)
		}
	}
}

func TestAPortThatDriftsThroughAPauseIsNotFound(t *testing.T) {
	random := rand.New(rand.NewPCG(84, 1))
	for range 8 {
		p, level, pace := newPort(), 0.0, -0.01*random.Float64() // dB a window
		away, found := 60+random.Int64N(300), 0
		for poll := range 440 {
			if poll == 400 {
				p.window, level = p.window+away, level+pace*float64(away)
			}
			level += pace
			found += p.poll(1, level)
		}
		if found > 0 {
			t.Fatalf("a steady drift of %.4f dB a window is found after a pause of %d", pace, away)
		}
	}
}

func TestAStepThatIsAcceptedBeforeItIsFoundIsNormal(t *testing.T) {
	p := newPort()
	p.poll(60, 0)
	p.poll(1, -3)
	p.Accept(p.window, slices.Values(sixteen))
	if found := p.poll(30, -3); found > 0 {
		t.Errorf("it is found in %d polls", found)
	}
}

// Lines stop alerting at their first good poll. A port that went on until its second would get a new ticket.
func TestAFallThatItsReadingsNoLongerShowNeitherAlertsNorIsOver(t *testing.T) {
	const every, minute = 30, int64(time.Minute / (10 * time.Second))
	for name, next := range map[string]func(*port){
		"a good poll":   func(p *port) { p.pollEvery(every, 1, 0) },
		"a missed poll": func(p *port) { p.window += every },
	} {
		p := newPort()
		p.pollEvery(every, 60, 0)
		p.pollEvery(every, 5, -3)
		next(p)
		later := p.window + minute + 1
		if found := p.Findings(nil, later); len(found) > 0 || !p.Fallen(0, later) {
			t.Errorf("a minute after %s the findings are %v, and fallen is %v", name, found, p.Fallen(0, later))
		}
		if p.pollEvery(every, 1, -3) != 1 {
			t.Errorf("after %s, the fall does not alert again", name)
		}
	}
}

// A port's levels are not stored with its lines' anchors.
func TestKnownIssueANewCommitteeDoesNotKnowAPortsEarlierLight(t *testing.T) {
	p := newPort()
	p.poll(60, 0)
	p.start()
	p.poll(warmPolls/2, 0)
	found := p.poll(60, -1.2)
	knownbug.Shows(t, found == 0, "a loss of 1.2 dB is found in %d of 60 polls", found)
}

func TestAStepJustAfterAPauseIsFound(t *testing.T) {
	for _, away := range []int64{40, 360, 10_000} {
		for wellPolls := 1; wellPolls <= 3; wellPolls++ {
			p := newPort()
			p.poll(400, 0)
			p.pollEvery(away, 1, 0)
			p.poll(wellPolls-1, 0)
			p.poll(2, -0.8)
			if found := p.poll(20, -0.8); found != 20 {
				t.Errorf("a step %d polls after a pause of %d windows is found in %d of 20 polls", wellPolls, away, found)
			}
		}
	}
}

// One port has dipped on the evening before. Several that pause together need not have.
func TestARandomPauseInAnEveningsDipIsNoStep(t *testing.T) {
	const hour = 360
	random := rand.New(rand.NewPCG(85, 1))
	for round := range 8 {
		p, every, evening := newPort(), []int64{6, 30}[random.IntN(2)], int64(1)
		pools := []Pool{{Key: 1, Lines: sixteen}}
		if round%2 == 0 {
			pools, evening = []Pool{{Key: 1, Lines: sixteen[:8]}, {Key: 2, Lines: sixteen[8:]}}, 0
		}
		p.SetPools(p.detector.Lines(), pools)
		depth, falls := 1+0.8*random.Float64(), float64(hour+random.IntN(2*hour))
		from := (24*evening+17)*hour + random.Int64N(2*hour)
		until, start := from+hour/2+random.Int64N(3*hour/2), p.window
		for at := int64(0); at < until+hour; at = p.window - start {
			if at >= from && at < until {
				saved := p.Save()
				p.start()
				p.SetPools(p.detector.Lines(), pools)
				p.Restore(saved)
				p.window = start + until
				continue
			}
			ofDay := float64(at % (24 * hour))
			dip := min(max(ofDay-18*hour, 0)/falls, 1, (24*hour-ofDay)/(2*hour))
			if p.pollEvery(every, 1, -depth*dip) > 0 {
				t.Fatalf("round %d: a dip of %.1f dB over %v windows is found after a pause from %d to %d", round, depth, falls, from, until)
			}
		}
	}
}

func TestAStillPortThatComesBackWorseAfterHoursIsFound(t *testing.T) {
	p := newPort()
	p.pollEvery(6, 600, 0)
	p.window += 720
	if _, found := p.pollEvery(6, 3, -1.2), p.pollEvery(6, 20, -1.2); found != 20 {
		t.Errorf("a loss of 1.2 dB is found in %d of 20 polls", found)
	}
}

func TestKnownIssueLinesThatReturnBeforeTheWeakerOnesHideAPortsStep(t *testing.T) {
	foundAfter := func(early int) int {
		p := newPort()
		p.poll(400, 0)
		p.window += 180
		id, _ := p.detector.Metric(p.metric)
		for range 3 {
			p.window++
			for line := 16 - early; line < 16; line++ {
				p.detector.Observe(line, id, time.Unix(10*p.window, 0), p.level(line, 0.1*p.random.NormFloat64()))
			}
			p.detector.Close(p.window)
		}
		return p.only(10, 0).poll(30, -1.2)
	}
	if foundAfter(0) == 0 {
		t.Fatal("the step is not found even if all lines return together")
	}
	knownbug.Shows(t, foundAfter(6) == 0, "ten lines of 16 are 1.2 dB weaker, and that is not found")
}
