package feed

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"strings"
)

// A write's sender is told what was malformed, but a stream has nobody to tell. So what is left of a record is searched for the lines that it was about.

// A Garbled is a part of a record that was too malformed to give any series.
type Garbled struct {
	Lines []string
	// Metrics has those that it may have had. It may have had any if this is empty.
	Metrics []string
}

// mostGarbled bounds the parts of one record, and the lines of each.
const mostGarbled = 4096

// noteGarbledRow keeps a row of line protocol that named no series.
func (b *batch) noteGarbledRow(row []byte) {
	if b.salvager != nil && len(b.garbled) < mostGarbled {
		b.garbled = append(b.garbled, Garbled{b.salvager.lines(row), b.salvager.metricsOfRow(row)})
	}
}

// A salvager finds names in text that no parser could read.
type salvager struct {
	naming Naming
	labels []*regexp.Regexp // for each that names the line
}

func newSalvager(naming Naming) *salvager {
	const (
		inInflux = `,NAME=((?:\\.|[^ ,\n])+)`
		inGnmic  = `"NAME"\s*:\s*"((?:\\.|[^"])+)"`
		inOTLP   = `"NAME"\s*,\s*"value"\s*:\s*\{\s*"stringValue"\s*:\s*"((?:\\.|[^"])+)"`
	)
	s := &salvager{naming: naming}
	for _, name := range naming.Line {
		spelt := strings.ReplaceAll(regexp.QuoteMeta(strings.ToValidUTF8(name, "?")), "_", "[^a-zA-Z0-9]") // An underscore may stand for a dash or a dot.
		s.labels = append(s.labels, regexp.MustCompile(strings.ReplaceAll(inInflux+"|"+inGnmic+"|"+inOTLP, "NAME", spelt)))
	}
	return s
}

var valueEscapes = strings.NewReplacer(`\ `, " ", `\,`, ",", `\=`, "=", `\/`, "/", `\"`, `"`)

// lines returns each name that the labels in some text can make together.
func (s *salvager) lines(text []byte) []string {
	names := []string{""}
	for i, label := range s.labels {
		values := protobufValues(text, s.naming.Line[i])
		for _, match := range label.FindAllSubmatch(text, -1) {
			values = append(values, valueEscapes.Replace(string(bytes.Join(match[1:], nil))))
		}
		slices.Sort(values)
		names = joinEach(names, slices.Compact(values))
	}
	return names
}

func joinEach(starts, parts []string) (names []string) {
	for _, start := range starts {
		if start != "" {
			start += "/"
		}
		for _, part := range parts[:min(len(parts), mostGarbled-len(names))] {
			names = append(names, start+part)
		}
	}
	return names
}

// protobufValues returns the texts of OTLP's attributes with some key. Each follows its key as a field 2 that holds a field 1.
func protobufValues(text []byte, key string) (values []string) {
	const field1, field2 = 0x0a, 0x12
	start := append(append(binary.AppendUvarint([]byte{field1}, uint64(len(key))), key...), field2)
	for {
		_, rest, found := bytes.Cut(text, start)
		if !found {
			return values
		}
		text = rest
		_, skip := binary.Uvarint(rest)
		rest, isText := bytes.CutPrefix(rest[max(0, skip):], []byte{field1})
		size, skip := binary.Uvarint(rest)
		if isText && skip > 0 && size <= uint64(min(len(rest)-skip, longestName)) {
			values = append(values, string(rest[skip:skip+int(size)]))
		}
	}
}

// metricsOfRow takes every key in a row for a field's, since its spaces may be wrong.
func (s *salvager) metricsOfRow(row []byte) (metrics []string) {
	keys := fieldKey.FindAllSubmatch(row, maxLabels+maxFields)
	hasFields := slices.ContainsFunc(keys, func(key [][]byte) bool { return key[0][0] == ' ' })
	if !hasFields || !slices.Equal(s.naming.Metric, []string{NameLabel}) {
		return nil
	}
	measurement := string(row[:min(bytes.IndexAny(row, ", "), longestName)])
	for _, key := range keys {
		if field := keyEscapes.Replace(string(key[1])); field == "value" {
			metrics = append(metrics, measurement)
		} else {
			metrics = append(metrics, measurement+"_"+field)
		}
	}
	return metrics
}
