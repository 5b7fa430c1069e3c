package check

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// happening is what matters of an incident's event.
type happening struct {
	Seq, Window, Incident int64
	Silence               int64
	Type, Text, Severity  string
	At                    time.Time
}

// checkWithdrawals wants an acknowledgement to end when its incident escalates, spreads or comes
// back, and to stand unless it does so, widens or outlasts a silence. It reads each answer that starts at the first event.
func (c *checker) checkWithdrawals() {
	reported, judged := map[int64]bool{}, map[string]bool{}
	for _, read := range c.EventReads {
		if read.Code != http.StatusOK || read.After != 0 || judged[read.Sum] {
			continue
		}
		judged[read.Sum] = true
		var page struct {
			Items []happening
			Last  int64
		}
		c.parse(read, &page)
		histories := map[int64][]happening{}
		for _, h := range page.Items {
			histories[h.Incident] = append(histories[h.Incident], h)
		}
		for incident, history := range histories {
			// A page that was cut short may end amid one window's events.
			cut := history[len(history)-1].Seq == page.Items[len(page.Items)-1].Seq && history[len(history)-1].Seq != page.Last
			if h, wrong := misjudged(history); wrong != "" && !cut && !reported[h.Seq] {
				reported[h.Seq] = true
				c.fail(Withdrawn, 0, "incident %d %s, at event %d", incident, wrong, h.Seq)
			}
			if h, found := c.unfounded(history, page.Items); found && !reported[h.Seq] {
				reported[h.Seq] = true
				c.fail(Withdrawn, 0, "incident %d loses an acknowledgement to silence %d, which was never made, is still in force, or has ended one before, at event %d", incident, h.Silence, h.Seq)
			}
			if h, stale := c.staleAcknowledgement(history); stale && !reported[h.Seq] {
				reported[h.Seq] = true
				c.fail(NotUndone, 0, "incident %d is acknowledged at event %d, by an attempt that had ended before it escalated", incident, h.Seq)
			}
		}
	}
}

// silenceLasts is the length of the recorder's silences, which cover every line.
const silenceLasts = 24 * time.Hour

// unfounded finds a withdrawal that names a silence which no earlier event has made, or one of the recorder's that is in force or has ended an acknowledgement already.
// The record has neither the end nor the place of any other silence, and an incident can spread beyond the place.
func (c *checker) unfounded(history, all []happening) (_ happening, found bool) {
	for _, h := range history {
		if h.Type != "unacknowledged" || h.Silence == 0 {
			continue
		}
		earlier := func(what string) int {
			return slices.IndexFunc(all, func(other happening) bool {
				return other.Type == what && other.Silence == h.Silence && other.Seq < h.Seq
			})
		}
		made := earlier("silenced")
		if made < 0 {
			return h, true
		}
		key, age := record.Key{Kind: record.Silence, Subject: all[made].Text}, h.At.Sub(all[made].At)
		recorded := slices.ContainsFunc(c.Changes, func(a record.Change) bool { return a.Key == key })
		spent := slices.ContainsFunc(history, func(other happening) bool {
			return other.Type == h.Type && other.Silence == h.Silence && other.Seq < h.Seq
		})
		if recorded && (spent || earlier("unsilenced") < 0 && age >= 0 && age < silenceLasts) {
			return h, true
		}
	}
	return happening{}, false
}

// staleAcknowledgement finds one that follows an escalation of which its sender cannot have known.
func (c *checker) staleAcknowledgement(history []happening) (_ happening, found bool) {
	at := slices.IndexFunc(history, func(h happening) bool { return h.Type == "escalated" })
	if at < 0 {
		return happening{}, false
	}
	after := slices.IndexFunc(history[at:], func(h happening) bool { return h.Type == "acknowledged" })
	key := record.Key{Kind: record.Acknowledge, Subject: fmt.Sprint("incident ", history[at].Incident)}
	attempts := slices.DeleteFunc(slices.Clone(c.Changes), func(a record.Change) bool { return a.Key != key })
	if after < 0 || len(attempts) == 0 || attempts[len(attempts)-1].Ended > c.Close(history[at].Window).Add(-c.slack) {
		return happening{}, false
	}
	return history[at+after], true
}

// misjudged returns the first event of one incident that is wrong about its acknowledgement.
func misjudged(history []happening) (_ happening, wrong string) {
	var standing, resolved bool
	for _, h := range history {
		with := func(types ...string) bool {
			return slices.ContainsFunc(history, func(other happening) bool { return other.Window == h.Window && slices.Contains(types, other.Type) })
		}
		renews := h.Type == "escalated" || h.Type == "spread" || h.Type == "relapsed" && resolved
		switch {
		case standing && renews && !with("unacknowledged"):
			return h, "stays acknowledged, though it " + h.Type
		case h.Type == "spread" && h.Severity != "critical": // Otherwise that event would excuse any withdrawal.
			return h, "pages again, though it has never paged"
		case h.Type == "acknowledged" && standing:
			return h, "is acknowledged a second time"
		case h.Type == "unacknowledged" && (!standing || h.Silence == 0 && !with("escalated", "spread") && !widens(history, h.Window) && (!resolved || !with("relapsed"))):
			return h, "loses an acknowledgement for no reason"
		}
		switch h.Type {
		case "acknowledged":
			standing = true
		case "unacknowledged":
			standing, resolved = false, false
		case "resolved":
			resolved = true
		case "relapsed":
			resolved = resolved && standing // The withdrawal follows.
		}
	}
	return happening{}, ""
}

var counts = regexp.MustCompile(`\b[\d,]+ lines?\b`)

// widens reports whether an incident can have grown to a wider place in a window. It has not if its title changed only in the count of lines.
func widens(history []happening, window int64) bool {
	before := ""
	for _, h := range history {
		title := counts.ReplaceAllString(h.Text, "")
		if h.Window == window && h.Type == "grew" {
			return title != before
		} else if h.Window != 0 && h.Window < window && h.Type != "unacknowledged" {
			before = title
		}
	}
	return false
}
