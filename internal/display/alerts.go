package display

import (
	"bufio"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/quorvet/quorvet/client"
)

// A storm has millions of alerts. These print them with no allocation for each, and never hold the whole text.

const outputBuffer = 64 << 10

// printAlerts writes a heading, and a table of any alerts under it.
func printAlerts(w io.Writer, heading string, alerts []client.Alert) error {
	out := bufio.NewWriterSize(w, outputBuffer)
	fmt.Fprintln(out, heading)
	const column = "LINE"
	width := len(column)
	for _, alert := range alerts {
		width = max(width, utf8.RuneCountInString(Plain(alert.Line)))
	}
	row := func(name, value string) {
		text := append(append(out.AvailableBuffer(), "  "...), name...)
		for range width + 2 - utf8.RuneCountInString(name) {
			text = append(text, ' ')
		}
		_, _ = out.Write(append(append(text, value...), '\n')) // Flush reports the error.
	}
	if len(alerts) > 0 {
		row(column, "E-VALUE")
	}
	var values eValues
	for _, alert := range alerts {
		row(Plain(alert.Line), values.text(alert.E))
	}
	return out.Flush()
}

// eValues remembers the text of some e-values, of which a set has few.
type eValues [251]struct {
	e    uint64
	text string
}

func (v *eValues) text(e uint64) string {
	known := &v[e%uint64(len(v))]
	if known.e != e || known.text == "" {
		known.e, known.text = e, unsigned(e)
	}
	return known.text
}

// largeObject is Object, written as it is encoded.
func largeObject(w io.Writer, value any) error {
	out := bufio.NewWriterSize(w, outputBuffer)
	if err := json.MarshalWrite(out, value, jsonv1.DefaultOptionsV1(), jsontext.EscapeForHTML(false)); err != nil {
		return err
	}
	fmt.Fprintln(out)
	return out.Flush()
}
