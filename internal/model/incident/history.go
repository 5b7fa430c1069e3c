package incident

import (
	"sort"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// history is the recent past of all lines. But for measured, it is a function of the last records alone, so a new leader
// rebuilds it by reading them. Most of its methods are a [lineset.Mask], and judge 64 lines at once.
type history struct {
	alerts    planes
	deferred  past
	clear     lineset.Bitmap // the lines whose alert in the newest window is decisive, or whose late one is
	unrefuted lineset.Bitmap // the lines that have been undecided ever since a recent alert; nil if there are none
	workedOn  lineset.Bitmap // the lines whose last alert came under a silence

	// These count published windows only. A deferred one says nothing about lines, since it is the cluster that could not see.
	blind     planes
	off       offLines // Those count as blind too, since they say as little of a fault. But they are not dark.
	undecided [recent]lineset.Set
	numbers   [Memory]int64  // of the windows, newest first
	issued    [Memory]int    // the line ids that existed in them
	unseen    lineset.Bitmap // the lines that were blind or undecided in a recent window
	never     lineset.Bitmap // the lines that were blind in all of Memory

	// The lines that have had a verdict, however long ago, and those of them that are yet to be saved.
	measured      lineset.Bitmap
	newlyMeasured lineset.Set

	// The alerts that are being placed, and their lines.
	latest    []wire.Alert
	alerting  lineset.Bitmap
	positions lineset.Positions
}

// add shifts one window in, for an inventory of so many line ids.
func (h *history) add(w Window, ids int, decisive float64) {
	h.clear = reset(h.clear, ids)
	h.read(w.Alerts, ids)
	h.markClear(decisive)
	h.alerts.push(h.alerting)
	if h.deferred <<= 1; w.Status != wire.Published {
		h.deferred, h.unrefuted = h.deferred|1, nil
		return
	}

	dark, undecided := reset(h.unseen, ids), lineset.SetOf(w.Undecided...)
	dark.Add(w.Blind...)
	for first := 0; w.AllBlind && first < ids; first += 64 {
		dark[first/64] = ^uint64(0) >> max(0, first+64-ids)
	}
	h.measure(dark)
	dark.Exclude(undecided)
	dark.Add(w.Off...)
	h.off.add(w.Off, undecided, ids)
	h.blind.push(dark)
	h.blind.backfill(dark, h.issued[0]) // Those have never been seen.
	copy(h.numbers[1:], h.numbers[:])
	h.numbers[0] = w.Window
	copy(h.issued[1:], h.issued[:])
	copy(h.undecided[1:], h.undecided[:])
	h.issued[0], h.undecided[0], h.unseen = ids, undecided, dark
	for at := range h.unseen {
		h.unseen[at] = h.blind.any(at, recent)
	}
	for _, lines := range h.undecided {
		h.unseen.Include(lines)
	}
	h.never = h.blind.always(h.never)
	h.findUnrefuted()
}

// findUnrefuted finds the lines whose last word is an alert. If their alerts keep coming late, no set ever has them.
func (h *history) findUnrefuted() {
	var lines lineset.Set
	unheard := h.undecided[0]
	for age := 1; age < recent && len(unheard) > 0 && h.deferred.last(age) == 0; age++ {
		lines = lines.Union(unheard.In(h.alerts.windows[age].Word))
		unheard = unheard.In(h.undecided[age].Word)
	}
	h.unrefuted = lines.Bitmap()
}

// measure notes the lines that have a verdict in a new window, and had one in the last. measureLone has the rest.
func (h *history) measure(dark lineset.Bitmap) {
	ids := h.issued[0]
	lines := lineset.Select(ids, func(at int) uint64 {
		return ^uint64(0) >> max(0, 64*at+64-ids) &^ (dark.Word(at) | h.dark(at) | h.measured.Word(at))
	})
	h.measured = append(h.measured, make(lineset.Bitmap, max(0, len(dark)-len(h.measured)))...)
	h.addMeasured(lines)
}

func (h *history) addMeasured(lines lineset.Set) {
	h.measured.Include(lines)
	h.newlyMeasured = h.newlyMeasured.Union(lines)
}

// addLate marks alerts of so many windows ago.
func (h *history) addLate(alerts []wire.Alert, age, ids int) {
	h.read(alerts, ids)
	for _, alert := range alerts {
		h.alerts.mark(alert.Line, age)
	}
	h.findUnrefuted()
}

// read makes some alerts the latest.
func (h *history) read(alerts []wire.Alert, ids int) {
	h.alerting = reset(h.alerting, ids)
	markAlerts(h.alerting, alerts, 0)
	h.latest, h.positions = alerts, h.alerting.Positions()
}

// markClear adds the decisive ones of the latest alerts to clear.
func (h *history) markClear(decisive float64) {
	const strengths = 256
	least := sort.Search(strengths, func(s int) bool { return float64(wire.Strength(s).Value()) >= decisive })
	markAlerts(h.clear, h.latest, least)
}

// markAlerts adds the lines of the alerts that have at least some wire.Strength. They are in order, so it fills a word at a time.
func markAlerts(lines lineset.Bitmap, alerts []wire.Alert, least int) {
	var at uint32
	var word uint64
	for _, alert := range alerts {
		if alert.Line/64 != at {
			if word != 0 {
				lines[at] |= word
			}
			at, word = alert.Line/64, 0
		}
		if int(alert.E) >= least {
			word |= 1 << (alert.Line % 64)
		}
	}
	if word != 0 {
		lines[at] |= word
	}
}

// markWork notes which of the latest alerts are of silenced lines.
func (h *history) markWork(silenced lineset.Bitmap) {
	h.workedOn = append(h.workedOn, make(lineset.Bitmap, max(0, len(silenced)-len(h.workedOn)))...)
	for at, before := range h.workedOn {
		h.workedOn[at] = before&^h.alerting.Word(at) | h.alerting.Word(at)&silenced.Word(at)
	}
}

// reset returns an empty bitmap for so many ids, in the memory of another if that has room.
func reset(b lineset.Bitmap, ids int) lineset.Bitmap {
	if 64*len(b) < ids {
		return lineset.NewBitmap(ids)
	}
	clear(b)
	return b
}

// strength is that of the line's alert among the latest, or 0.
func (h *history) strength(line uint32) wire.Strength {
	if !h.alerting.Has(line) {
		return 0
	}
	return h.latest[h.positions.Of(line)].E
}

// alerted gives the lines with a recent alert, or with an older one that has only just come and still counts.
func (h *history) alerted(at int) uint64 { return h.alerts.any(at, recent) | h.clear.Word(at) }

// unsettled gives the lines that have been undecided in some recent windows, and blind in the others.
func (h *history) unsettled(at int) uint64 {
	some, every := uint64(0), ^uint64(0)
	for age, lines := range h.undecided {
		some, every = some|lines.Word(at), every&(lines.Word(at)|h.blind.word(at, age))
	}
	return some & every
}

// dark gives the lines that have no verdict.
func (h *history) dark(at int) uint64 { return h.blind.word(at, 0) &^ h.off.now(at) }

// alertingLate gives the dark lines that have had a late alert in a recent window.
func (h *history) alertingLate(at int) uint64 {
	late := h.clear.Word(at)
	for age := range recent {
		late |= h.alerts.word(at, age) & h.blind.word(at, age)
	}
	return late & h.dark(at)
}

// unseenSinceOff gives the lines that have been off within Memory, and have had no verdict since. A modem takes a while to start.
func (h *history) unseenSinceOff(at int) (lines uint64) {
	still := h.off.lately.Word(at)
	for age := 0; age < Memory && still != 0; age++ {
		still &= h.blind.word(at, age)
		lines |= still & h.off.word(at, age)
		still &^= lines
	}
	return lines
}

// gone gives the lines that have had a verdict, and have had none for longer than a blip.
func (h *history) gone(at int) uint64 {
	return h.measured.Word(at) & h.dark(at) & h.blind.word(at, 1) &^ h.unseenSinceOff(at)
}

// failing gives the lines that alert, by the last that is known of them.
func (h *history) failing(at int) uint64 { return h.alerts.word(at, 0) | h.unrefuted.Word(at) }

// faulty gives those, and the lines whose late alerts have just come and still count, though they may be over.
func (h *history) faulty(at int) uint64 { return h.failing(at) | h.clear.Word(at) }

// down gives the lines that are failing or dark.
func (h *history) down(at int) uint64 { return h.failing(at) | h.dark(at) }

// recentlyIssued gives the ids that are newer than Memory.
func (h *history) recentlyIssued(at int) uint64 {
	return ^uint64(0) << max(0, h.issued[Memory-1]-64*at)
}

// bornDown reports whether such a line has never been seen well.
func (h *history) bornDown(line uint32) bool {
	down := h.alerts.past(line) | h.blind.past(line)
	for age, ids := range h.issued {
		if int(line) < ids && down>>age&1 == 0 {
			return false
		}
	}
	return true
}

// quiet gives the lines that have a verdict, and no alert within Memory.
func (h *history) quiet(at int) uint64 {
	return ^(h.dark(at) | h.undecided[0].Word(at) | h.alerts.any(at, Memory))
}

// calm gives the lines that have been seen, and quiet, in the recent windows.
// A window in which a line was blind or undecided, or the cluster late, is not recovery.
func (h *history) calm(at int) uint64 {
	if h.deferred.last(recent) != 0 {
		return 0
	}
	return ^(h.alerted(at) | h.unseen.Word(at))
}

// steady gives the lines that do not come and go, or have stopped doing so. Silenced work may bounce a line as often as it likes.
func (h *history) steady(at int) uint64 {
	return ^(h.alerts.fitful(at) & h.alerts.any(at, restless)) | h.workedOn.Word(at)
}

// mending gives the lines that looked well or were undecided in the newest window. One that comes and goes needs a longer pause.
func (h *history) mending(at int) uint64 {
	return ^(h.alerts.word(at, 0) | h.dark(at) | h.alerts.fitful(at)&h.alerted(at))
}

// A line is newly blind after so many windows without a verdict. One window is a blip.
const shortestDark, longestDark = 2, young

// lastingDark is after how many windows without a verdict a line has stayed blind.
const lastingDark = 2 * recent

// lost gives the lines that had verdicts, and have had none for between so many windows.
// A modem that is always off has no verdicts to lose.
func (h *history) lost(shortest, longest int) lineset.Mask {
	return func(at int) (lines uint64) {
		still := h.measured.Word(at) &^ (h.never.Word(at) | h.unseenSinceOff(at))
		for dark := 1; dark <= longest && still != 0; dark++ {
			if still &= h.blind.word(at, dark-1); dark >= shortest {
				onlyOnce := ^uint64(0) // One verdict amid none is a blip too.
				for age := dark + 1; age < min(dark+recent, Memory); age++ {
					onlyOnce &= h.blind.word(at, age)
				}
				lines |= still &^ (h.blind.word(at, dark) | onlyOnce)
			}
		}
		return lines
	}
}

// unmeasured returns the lines that have been in the inventory for all of Memory, and never had a verdict in it.
func (h *history) unmeasured(among lineset.Mask) lineset.Set {
	ids := h.issued[Memory-1]
	return lineset.Select(ids, func(at int) uint64 {
		return among(at) & h.never.Word(at) &^ h.off.lately.Word(at) & (^uint64(0) >> max(0, 64*at+64-ids))
	})
}
