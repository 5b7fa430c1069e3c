package notify

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
)

// To send a storm's alerts again and list them would take Alertmanager seconds or minutes, for each acknowledgement.
// So they are sorted into lots, by the last two digits of their incidents, and a round looks only at some lots:
// those that have news, and a few others in turn. While all alerts fit into one post, every round takes them all.

const (
	lotCount = 100
	// mostListed is about how many alerts one round lists.
	mostListed = 8192
	// repeatRate is how many alerts that have no news are sent and listed again in a second.
	repeatRate = 256
)

// lots is a choice of them.
type lots [lotCount]bool

// lot is 0 for an alert that names no incident.
func (l labels) lot() int {
	id, _ := strconv.ParseUint(l.get().Incident, 10, 64)
	return int(id % lotCount)
}

func (c *lots) has(l labels) bool { return c[l.lot()] }
func (c *lots) all() bool         { return !slices.Contains(c[:], false) }
func (c *lots) none() bool        { return !slices.Contains(c[:], true) }

// matcher selects their alerts in Alertmanager, and those of other clusters with such numbers.
func (c *lots) matcher() string {
	var numbers []string
	for lot, chosen := range c {
		if !chosen {
			continue
		}
		numbers = append(numbers, fmt.Sprintf(".*%02d", lot))
		if lot == 0 {
			numbers = append(numbers, "")
		} else if lot < 10 {
			numbers = append(numbers, strconv.Itoa(lot))
		}
	}
	return `incident=~"` + strings.Join(numbers, "|") + `"`
}

// stage is all that decides what is to be done for a notice. It has news if that has changed since its lot was last looked at.
type stage struct {
	state state.NoticeState
	// These are of an end.
	until                 int64
	hasWitness, witnessed bool
}

func stageOf(e *entry, running []report) stage {
	if e.state == state.NoticeFiring {
		return stage{state: e.state}
	}
	return stage{e.state, e.notice.Until.UnixNano(), len(e.notice.Witnesses) > 0, witnessed(e.notice.Witnesses, running)}
}

// A census counts a bulletin's alerts by lot.
type census struct {
	sizes [lotCount]int // It leaves out ends that need nothing more.
	// These have news: of any alert, and of an end.
	news, ends lots
	// unheard have alerts that Alertmanager has suppressed from their start. If one rang unseen between two lists, its end could be lost.
	unheard lots
}

func (r *receiver) census(b *bulletin) (c census) {
	running := r.running()
	for at := range b.entries {
		e := &b.entries[at]
		lot, t := e.labels.lot(), r.told[e.labels]
		news := t.canCheck(e) && t.stage != stageOf(e, running)
		if news || e.state != state.NoticeEnded {
			c.sizes[lot]++
		}
		c.news[lot] = c.news[lot] || news
		c.ends[lot] = c.ends[lot] || news && e.state != state.NoticeFiring
		if e.state == state.NoticeFiring && !e.notice.Heard {
			reach, listed := r.reach[e.labels]
			c.unheard[lot] = c.unheard[lot] || listed && !reach.rings
		}
	}
	return c
}

func (c *census) size(of *lots) (alerts int) {
	for lot, chosen := range of {
		if chosen {
			alerts += c.sizes[lot]
		}
	}
	return alerts
}

// turns says which lots are next, to be repeated and to have their news looked at.
type turns struct {
	toRepeat, toCheck int
	repeated          time.Time
	listed            [lotCount]time.Time
}

func (t *turns) noteListed(chosen *lots) {
	for lot, is := range chosen {
		if is {
			t.listed[lot] = time.Now()
		}
	}
}

// overdue returns those of some lots that have not been listed for as long as resend.
func (t *turns) overdue(watched *lots) *lots {
	var due lots
	for lot, is := range watched {
		due[lot] = is && time.Since(t.listed[lot]) >= resend
	}
	return &due
}

// untilOverdue returns how soon the first of some lots will be.
func (t *turns) untilOverdue(watched *lots) time.Duration {
	next := lifetime
	for lot, is := range watched {
		if is {
			next = min(next, max(retry, resend-time.Since(t.listed[lot])))
		}
	}
	return next
}

// mostRepeated is how many alerts a round may repeat. They must fit into its waves, or their lots would not be listed.
func (r *receiver) mostRepeated() int {
	if r.waveSize() == batchSize {
		return mostWaves / 2 * batchSize
	}
	return mostListed
}

// repeat chooses the lots to send again.
func (t *turns) repeat(c *census, most int) (chosen lots) {
	due := min(float64(most), max(0, time.Since(t.repeated).Seconds()*repeatRate))
	total := 0
	for _, size := range c.sizes {
		total += size
	}
	room := int(due)
	if total <= batchSize {
		room = total
	} else if room == most { // Even a larger lot gets its turn.
		room = max(room, c.sizes[t.toRepeat])
	}
	for !chosen[t.toRepeat] && c.sizes[t.toRepeat] <= room {
		chosen[t.toRepeat], room = true, room-c.sizes[t.toRepeat]
		t.toRepeat = (t.toRepeat + 1) % lotCount
	}
	if c.size(&chosen) > 0 {
		t.repeated = time.Now()
	}
	return chosen
}

// check adds some wanted lots to a choice, and reports whether any had to be left for the next round.
func (t *turns) check(c *census, chosen, wanted *lots) (left bool) {
	size := c.size(chosen)
	for range lotCount {
		if lot := t.toCheck; wanted[lot] && !chosen[lot] {
			if size > 0 && size+c.sizes[lot] > mostListed {
				return true
			}
			chosen[lot], size = true, size+c.sizes[lot]
		}
		t.toCheck = (t.toCheck + 1) % lotCount
	}
	return false
}
