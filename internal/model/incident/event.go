package incident

import (
	"regexp"
	"slices"
	"time"
)

// EventType names something that happened to an incident, a silence or the cluster.
type EventType string

const (
	EventOpened         EventType = "opened"
	EventGrew           EventType = "grew" // markedly more lines, or a wider scope
	EventEscalated      EventType = "escalated"
	EventSpread         EventType = "spread"  // so many lines have joined or returned since its page that it pages again
	EventShifted        EventType = "shifted" // the lines that are still down give another reason
	EventRetired        EventType = "retired" // lines have left it because they left the inventory
	EventRecovering     EventType = "recovering"
	EventRelapsed       EventType = "relapsed"
	EventFlapping       EventType = "flapping"
	EventResolved       EventType = "resolved"
	EventMerged         EventType = "merged"
	EventAbsorbed       EventType = "absorbed"       // another incident was merged into it
	EventUnacknowledged EventType = "unacknowledged" // it calls for attention anew

	EventAcknowledged EventType = "acknowledged"
	EventNoted        EventType = "noted"
	EventSilenced     EventType = "silenced"
	EventProlonged    EventType = "prolonged" // a silence was asked for again
	EventUnsilenced   EventType = "unsilenced"

	EventChanged    EventType = "changed"    // an operator changed the cluster
	EventDownloaded EventType = "downloaded" // an operator asked for a backup
)

// Event is one entry of the history that all replicas share.
type Event struct {
	Seq      uint64    `json:"seq"` // from 1; only a restore skips numbers
	Type     EventType `json:"type"`
	At       time.Time `json:"at"`
	Window   int64     `json:"window,omitempty"`   // the window that caused it, unless a person did
	Incident ID        `json:"incident,omitempty"` // 0 for the events of silences
	Silence  uint64    `json:"silence,omitempty"`  // also the one whose end has ended an acknowledgement
	Severity Severity  `json:"severity,omitempty"`
	Lines    int       `json:"lines,omitempty"`
	By       string    `json:"by,omitempty"`
	Text     string    `json:"text"`             // the incident's title, the note, or the silence's reason
	Detail   string    `json:"detail,omitempty"` // more of an operator's act, which only operators may see
}

// titleLevel finds the words of a title that give the level of its scope.
var titleLevel = regexp.MustCompile(`: | across | in \w+`)

// titleLevels are those words, from the narrowest level.
var titleLevels = []string{": ", " in port", " in node", " in region", " across "}

// Renewed reports whether an incident's history holds a change that Renews it
// after its last acknowledgement. The log ends such an acknowledgement, but
// one that a retired command left standing must not silence a page.
func Renewed(history []Event) (renewed bool) {
	resolved, level := false, -1
	for _, event := range history {
		switch event.Type {
		case EventAcknowledged:
			renewed = false
		case EventEscalated, EventSpread:
			renewed = true
		case EventResolved:
			resolved = true
		case EventRelapsed:
			renewed, resolved = renewed || resolved, false
		case EventOpened, EventGrew:
			named := slices.Index(titleLevels, titleLevel.FindString(event.Text))
			renewed, level = renewed || named > level, named
		}
	}
	return renewed
}
