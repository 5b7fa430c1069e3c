package collector

import (
	"bytes"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

func TestAMalformedRecordLeavesItsLinesStateUnknown(t *testing.T) {
	t.Parallel()
	cutShort := func(record []byte) []byte { return record[:len(record)-1] }
	replace := func(old, with string) func([]byte) []byte {
		return func(record []byte) []byte { return bytes.Replace(record, []byte(old), []byte(with), 1) }
	}
	const state = "interface_oper_status"
	for name, c := range map[string]struct {
		carrier, metric string
		garble          func([]byte) []byte
	}{
		"a bad value":        {"kafka influx", state, replace("=2", "=2x")},
		"an empty tag":       {"kafka influx", state, replace(",line", ",alias=,line")},
		"a space in a tag":   {"kafka influx", state, replace("L1 ", "L1,alias=a b ")},
		"no fields":          {"kafka influx", state, func([]byte) []byte { return []byte("interface,line=L1") }},
		"another metric's":   {"kafka influx", "interface_in_errors", replace(",line", ",alias=,line")},
		"gnmic, cut short":   {"kafka gnmic", state, replace("2}}", "")},
		"OTLP, cut short":    {"kafka otlp", state, cutShort},
		"its JSON cut short": {"kafka otlp-json", state, cutShort},
	} {
		for _, where := range []string{"the present", "the backlog", "the past"} {
			t.Run(name+" in "+where, func(t *testing.T) {
				carrier := carriers[c.carrier]
				inPlant(t, func(p *plant) { p.nodes, p.partitions, p.format = 0, 1, carrier.format }, func(p *plant) {
					send := func(record []byte) { p.queued = append(p.queued, kgo.KeySliceRecord([]byte(nodeName(0)), record)) }
					want := func(story string) {
						t.Helper()
						before := len(p.sent())
						for range 6 {
							send(carrier.encode("L0", "port_link_up", 1, time.Now()))
							send(carrier.encode("L1", "port_link_up", 1, time.Now()))
							p.stream(window / 2)
						}
						wantStory(p.t, p.sent()[before:], 0, `\??\.+`)
						wantStory(p.t, p.sent()[before:], 1, story)
					}
					send(carrier.encode("L0", state, 1, time.Now()))
					send(carrier.encode("L1", state, 1, time.Now()))
					want(`\??\.+`)
					if where != "the present" {
						p.stop()
					}
					send(c.garble(carrier.encode("L1", c.metric, 2, time.Now())))
					switch p.stream(time.Second); where {
					case "the backlog":
						p.restartAfter(time.Minute)
					case "the past":
						time.Sleep(time.Hour)
						p.data = p.t.TempDir()
						p.restartAfter(0)
					}
					for range 2 {
						want(pick(c.metric == state, `\?+`, `\??\.+`))
						p.restartAfter(0)
					}
					send(carrier.encode("L1", state, 1, time.Now()))
					for range 2 {
						want(`\??\.+`)
						p.restartAfter(0)
					}
				})
			})
		}
	}
}

// Its key names only the node. To doubt all of that one's lines would let any stray record blind them until their links next change.
func TestKnownIssueAChangeThatHasLostItsLinesNameIsUnseen(t *testing.T) {
	inPlant(t, onePartition, func(p *plant) {
		p.setState(1, "", "UP")
		p.warm()
		p.say(0, `interface,line= oper-status="DOWN"`)
		got := story(p.stream(3*window), 1)
		knownbug.Shows(p.t, got == "...", "a line whose link is down reads %s", got)
	})
}
