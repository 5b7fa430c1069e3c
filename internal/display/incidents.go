package display

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
)

// Incidents is the table of incidents.
var Incidents = Table[client.Incident]{
	Columns: []string{"id", "opened", "severity", "state", "lines", "acknowledged", "flags", "title", "why"},
	Row: func(i client.Incident) []string {
		by := ""
		if i.Acknowledged != nil {
			by = i.Acknowledged.By
		}
		return []string{unsigned(i.ID), when(i.Opened), i.Severity, i.State, number(i.Lines), by, flags(i), i.Title, i.Why}
	},
	Empty: "No incidents.",
}

func flags(i client.Incident) string {
	return strings.TrimSpace(onlyIf(i.Flapping, "flapping ") + onlyIf(i.SilencedBy != 0, "silenced"))
}

func onlyIf(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

// Incident prints one incident in full. In CSV it is a table of one row.
func Incident(w io.Writer, format Format, i client.Incident) error {
	switch format {
	case JSON:
		return Object(w, i)
	case CSV:
		return Incidents.Print(w, CSV, Each([]client.Incident{i}))
	}
	var text strings.Builder
	field := func(name, value string) {
		if value != "" {
			fmt.Fprintf(&text, "%-13s %s\n", name, Plain(value))
		}
	}
	field("incident "+unsigned(i.ID), i.Title)
	field("cause", i.Cause)
	field("why", i.Why)
	field("pages for", i.PagedFor)
	field("state", strings.TrimSpace(i.State+", "+i.Severity+" "+flags(i)))
	field("merged into", onlyIf(i.MergedInto != 0, unsigned(i.MergedInto)))
	field("place", i.Place.String())
	if s := i.Shared; s.Label != "" {
		field("shared", fmt.Sprintf("%s %s (%d%% of its lines, %d%% of their neighbours)", s.Label, s.Value, s.Lines, s.Neighbours))
	}
	field("worst", i.Where)
	field("lines", fmt.Sprintf("%d now, %d of them blind; %d at most", i.Lines, i.BlindLines, i.PeakLines)+
		onlyIf(i.TotalLines > 1, "; its place has "+number(i.TotalLines)))
	field("opened", fmt.Sprintf("%s, by window %d", when(i.Opened), i.Window))
	field("ended", when(i.Ended))
	if stamp := i.Acknowledged; stamp != nil {
		field("acknowledged", when(stamp.At)+" by "+stamp.By)
	}
	for _, note := range i.Notes {
		field("note", when(note.At)+" by "+note.By+": "+Plain(note.Text))
	}
	_, err := io.WriteString(w, text.String())
	return err
}

// IncidentLines is the table of an incident's lines.
var IncidentLines = Table[client.IncidentLine]{
	Columns: []string{"line", "affected", "region", "node", "port"},
	Row: func(l client.IncidentLine) []string {
		return []string{l.Line, strconv.FormatBool(l.Affected), l.Place.Region, l.Place.Node, l.Place.Port}
	},
	Empty: "No lines.",
}

// IncidentPlaces is the table of where an incident's lines are.
var IncidentPlaces = Table[client.IncidentPlace]{
	Columns: []string{"region", "node", "port", "lines", "ever_lines", "total_lines", "onset"},
	Row: func(p client.IncidentPlace) []string {
		return []string{p.Place.Region, p.Place.Node, p.Place.Port, number(p.Lines), number(p.EverLines), number(p.TotalLines), when(p.Onset)}
	},
	Empty: "No lines.",
}

// Areas is the table of the network at a glance.
var Areas = Table[client.Area]{
	Columns: []string{"region", "node", "port", "faulty", "blind", "silenced", "lines", "off"},
	Row: func(a client.Area) []string {
		return []string{a.Place.Region, a.Place.Node, a.Place.Port, number(a.FaultyLines), number(a.BlindLines), number(a.SilencedLines), number(a.TotalLines), number(a.OffLines)}
	},
	Empty: "No lines.",
}

// Events is the table of events.
var Events = Table[client.Event]{
	Columns: []string{"seq", "at", "type", "incident", "silence", "by", "text"},
	Row: func(e client.Event) []string {
		return []string{unsigned(e.Seq), when(e.At), e.Type,
			onlyIf(e.Incident != 0, unsigned(e.Incident)), onlyIf(e.Silence != 0, unsigned(e.Silence)), e.By, e.Text}
	},
	Brief: briefEvent,
	Empty: "No events.",
}

// briefEvent cuts short a change that names hundreds of lines. People's own words stay whole.
func briefEvent(e client.Event) client.Event {
	const longest = 240
	if e.Type == "changed" && len(e.Text) > longest {
		e.Text = strings.ToValidUTF8(e.Text[:longest], "") + "... (--json has the rest)"
	}
	return e
}

// Silences is the table of silences.
var Silences = Table[client.Silence]{
	Columns: []string{"id", "state", "place", "from", "until", "by", "reason"},
	Row: func(s client.Silence) []string {
		if s.Lifted != nil {
			s.Until = slices.MaxFunc([]time.Time{s.Lifted.At, s.From}, time.Time.Compare)
		}
		return []string{unsigned(s.ID), s.State, planned(s), when(s.From), when(s.Until), s.Created.By, s.Reason}
	},
	Empty: "No silences.",
}

// planned names what a silence covers, and how.
func planned(s client.Silence) string {
	parts := []string{
		onlyIf(s.Place != client.Place{} || s.Label == "" && s.ListedLines == 0, covered(s.Place)),
		s.Label, onlyIf(s.ListedLines > 0, Count(s.ListedLines, "listed line")), onlyIf(s.Every != "", "every "+s.Every),
		onlyIf(s.UpToSeconds > 0, fmt.Sprint("up to ", time.Duration(s.UpToSeconds)*time.Second)),
	}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), ", ")
}

// covered names a silence's place. If that leaves out a wider level, a path would mislead, so it names the levels.
func covered(p client.Place) string {
	var named []string
	path := true
	for i, level := range [][2]string{{"region", p.Region}, {"node", p.Node}, {"port", p.Port}, {"line", p.Line}} {
		if level[1] != "" {
			path, named = path && len(named) == i, append(named, level[0]+" "+level[1])
		}
	}
	if path {
		return cmp.Or(p.String(), "(everything)")
	}
	return strings.Join(named, ", ")
}
