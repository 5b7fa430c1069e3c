package kafka

import (
	"cmp"
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
)

// A look reads one poll's worth of a partition, to see whether it carries any of the collector's lines.
type look struct {
	purpose purpose
	stage   stage
	offset  int64
	to      int64     // where a look at growth ends
	since   time.Time // where a look after a move begins
	// From reading on, it ends when the records' times pass until, or else when the clock passes closes. A pipeline may be late.
	until, closes time.Time
	// forward says that it starts at the end, since the records' times do not show where the last poll begins.
	forward bool
	anyway  bool // the partition is to be followed, whatever it holds
	askedAt time.Time
}

// A purpose is the way of searching that a look serves.
type purpose int

const (
	forHint purpose = iota // it reads only keys, and goes on while the partition is hinted at
	forPatrol
	forGrowth
	forSweep
	forMove // it reads every record from since until it closes
)

type stage int

const (
	seeking stage = iota // it has no offset yet
	empty                // no record has come: it stays open, which costs next to nothing
	reading              // it ends a span after its first record
)

func (s *search) open(number int32) *look {
	if s.looks[number] == nil {
		s.looks[number] = new(look)
	}
	return s.looks[number]
}

// read takes the open looks one step on, and reports whether any has more to read at once.
func (s *search) read(ctx context.Context) (more bool) {
	var due []int32
	for number, k := range s.looks {
		if idle := k.stage == empty && !s.hints[number] && time.Since(k.askedAt) < s.span/4; !idle {
			due = append(due, number)
		}
	}
	s.ask(ctx, due, func(leader int32, numbers []int32) error {
		unsought := s.seekLooks(ctx, leader, numbers)
		unread, err := s.readLooks(ctx, leader, numbers)
		more = more || unread
		return cmp.Or(unsought, err)
	})
	return more
}

// mayAsk reports whether a broker is there, and has not just failed.
func (s *search) mayAsk(leader int32) bool {
	return leader != noLeader && time.Now().After(s.shunned[leader])
}

// ask gives each such broker a turn with those of some partitions that it leads.
func (s *search) ask(ctx context.Context, partitions []int32, turn func(leader int32, numbers []int32) error) {
	byLeader := map[int32][]int32{}
	for _, number := range partitions {
		if leader := s.layout.leader(number); s.mayAsk(leader) {
			byLeader[leader] = append(byLeader[leader], number)
		}
	}
	for leader, numbers := range byLeader {
		began := time.Now()
		if err := turn(leader, numbers); err != nil {
			s.fail(ctx, err)
			s.shunned[leader] = time.Now().Add(tick + 3*time.Since(began)) // One that hangs gets a quarter of the time.
		}
	}
}

func (s *search) seekLooks(ctx context.Context, leader int32, numbers []int32) (err error) {
	back := s.span
	if s.relaid { // The producers may have heard of it first.
		back += layoutEvery
	}
	usual, byStart := s.host.Now().Add(-back), map[time.Time][]int32{}
	for _, number := range numbers {
		if k := s.looks[number]; k.stage == seeking {
			since := cmp.Or(k.since, usual)
			if k.forward {
				since = time.Time{}
			}
			byStart[since] = append(byStart[since], number)
		}
	}
	for since, unplaced := range byStart {
		offsets, failure := s.searching.seek(ctx, leader, unplaced, since)
		for _, number := range unplaced {
			if offset, known := offsets[number]; known {
				s.looks[number].stage, s.looks[number].offset = empty, offset
			}
		}
		err = cmp.Or(err, failure)
	}
	return err
}

func (s *search) readLooks(ctx context.Context, leader int32, numbers []int32) (more bool, err error) {
	offsets := map[int32]cursor{}
	for _, number := range numbers {
		if k := s.looks[number]; k.stage != seeking {
			offsets[number] = cursor{Offset: k.offset}
		}
	}
	chunks, err := s.searching.fetch(ctx, s.layout, leader, offsets, 0)
	for number, got := range chunks {
		k := s.looks[number]
		if got.err != nil {
			k.stage, err = seeking, cmp.Or(err, got.err)
			continue
		}
		if s.examine(ctx, number, k, got) {
			delete(s.looks, number)
		} else if k.offset >= got.end {
			k.askedAt = time.Now()
		}
		more = more || k.offset > offsets[number].Offset && (k.purpose == forSweep || k.offset < got.end)
	}
	return more, err
}

// examine reads what a look has fetched, and reports whether the look is over.
func (s *search) examine(ctx context.Context, number int32, k *look, got chunk) (over bool) {
	s.mu.Lock()
	followed := s.partitions[number] != nil
	over = followed && s.partitions[number].Unnamed
	s.mu.Unlock()
	spotter := lineSpotter{wanted: func(series *feed.Series) bool { return s.duty.hasLine(series.Line) }}
	reader := feed.NewRecordReader(s.config.Format, s.config.Naming, &spotter)
	now, from := s.host.Now(), k.offset
	var newest time.Time
	allPast := true // the end of the look. One record proves nothing, since its device's clock may be ahead.
	k.offset = s.searching.eachRecord(got, from, func(r *record) {
		switch k.purpose {
		case forPatrol:
			s.credit -= r.size()
		case forGrowth:
			s.growthCredit -= r.size()
		case forHint, forSweep, forMove:
		}
		t := s.duty.date(r.time(), now)
		if k.stage == empty && k.purpose != forMove {
			k.stage, k.until, k.closes = reading, t.Add(s.span), now.Add(s.span)
			if age := now.Sub(t); age < 0 || age > 2*s.span { // Its time is no guide to those of the others.
				k.until = k.closes
			}
		}
		if allPast = allPast && t.After(k.until); t.After(newest) && !t.After(now.Add(time.Minute)) {
			newest = t
		}
		switch named := s.duty.nodeOf(r.key) != nil; {
		case over:
		case named && !followed:
			over = true
			s.found(ctx, number, r.offset, r.key)
		case !named && k.purpose != forHint && !spotter.spotted:
			_ = reader.Read(r.value, t) // A bad record is for its own collectors to count.
		}
	}, func(int64, error) {})
	if reader.Flush(); spotter.spotted || k.anyway {
		s.found(ctx, number, from, nil)
		return true
	}
	switch {
	case k.purpose == forMove && !over && k.offset >= got.end && !now.Before(k.closes):
		k.purpose = forHint
		return !s.hints[number]
	case over || k.stage != reading:
		return over
	case k.purpose == forGrowth:
		return k.offset >= min(k.to, got.end)
	case k.offset > from && k.offset < got.end && now.Sub(newest) > 2*s.span+time.Minute && !k.forward:
		k.stage, k.forward = seeking, true
	case allPast && k.offset > from && !now.Before(k.until), k.offset >= got.end && !now.Before(k.closes):
		k.purpose = forHint
		return !s.hints[number]
	}
	return false
}

// found has a partition followed from an offset on. A state comes only once, so the records of the last longestPoll are its backlog.
func (s *search) found(ctx context.Context, number int32, offset int64, key []byte) {
	now := s.host.Now()
	s.noteFind(number, now)
	recent, err := s.searching.seek(ctx, s.layout.leader(number), []int32{number}, now.Add(-longestPoll))
	if err != nil {
		s.fail(ctx, err)
	}
	from, known := recent[number]
	if !known { // They are read with the rest of its past.
		from = offset
	}
	s.followFrom(number, min(from, offset), offset, key)
}

// followFrom has a partition followed from an offset on, with a backlog from another. Its lines were found under some key.
func (s *search) followFrom(number int32, backlog, offset int64, key []byte) *partition {
	now := s.host.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.partitions[number]
	if p == nil {
		p = s.follow(number, place{cursor{Offset: backlog}, now.Add(-longestPoll)})
		p.at = place{cursor{Offset: offset}, now}
		p.addBacklog(backlog, offset)
	} else if !p.Unnamed {
		p.unparsed.from, p.unparsed.to = backlog, offset+1
	}
	if s.duty.nodeOf(key) == nil {
		p.Unnamed = true
	} else {
		p.hearKey(key, &s.duty).heardAt = now
	}
	return p
}

// A lineSpotter is a sink that only notes whether it was given a sample of a series that is wanted.
type lineSpotter struct {
	wanted  func(*feed.Series) bool
	spotted bool
}

func (l *lineSpotter) Ready() bool                    { return true }
func (l *lineSpotter) Drop(feed.Problem, int, string) {}

func (l *lineSpotter) Take(samples []feed.Sample, _ bool, _ *feed.Receipt) {
	for i := range samples {
		l.spotted = l.spotted || l.wanted(samples[i].Series)
	}
}
