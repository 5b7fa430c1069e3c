package facts

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func at(address string) Patch { return Patch{Address: new(must.Get(ParseAddress(address)))} }

// leased gives lines A, B, C... the addresses of each list in turn, as one change for each, and says who has taken whose.
// An address is its last byte and any port, "_" is none, and "x" retires the line.
func leased(lists ...string) string {
	var table *Table
	index := NewIndex(table)
	for revision, list := range lists {
		var edits []Edit
		for line, field := range strings.Fields(list) {
			edit := Edit{Line: uint32(line), Retire: field == "x"}
			if !edit.Retire {
				edit.Patch = at(strings.TrimSuffix("192.0.2."+field, "192.0.2._"))
			}
			edits = append(edits, edit)
		}
		table = must.Get(table.Amend(index, uint64(revision+1), slices.Values(edits))).Table
	}
	var taken []string
	for _, line := range table.Displaced() {
		owner, _ := table.TakenBy(line)
		if taken = append(taken, fmt.Sprintf("%c>%c", 'A'+line, 'A'+owner)); table.Target(line).Address != (Address{}) {
			taken = append(taken, "probed")
		}
	}
	return strings.Join(taken, " ")
}

func TestTheLineThatWasGivenAnAddressLastOwnsIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lists []string
		want  string
	}{
		"leased to a neighbour":     {[]string{"1 2", "1 1"}, "A>B"},
		"leased to a new line":      {[]string{"1 2", "1 2 1"}, "A>C"},
		"leased twice":              {[]string{"1 2 3", "1 1 3", "1 1 1"}, "A>C B>C"},
		"leased twice to new lines": {[]string{"1", "1 1", "1 1 1"}, "A>C B>C"},
		"other changes follow":      {[]string{"1 2 3", "1 1 3", "1 1 4", "1 1 4 5"}, "A>B"},
		"given back":                {[]string{"1 2", "1 1", "_ 1", "1 1"}, "B>A"},
		"swapped":                   {[]string{"1 2", "2 1"}, ""},
		"it gets another":           {[]string{"1 2", "1 1", "3 1"}, ""},
		"a mistake is corrected":    {[]string{"1 2", "1 1", "1 2"}, ""},
		"the owner is retired":      {[]string{"1 2", "1 1", "1 x"}, ""},
		"shared from the start":     {[]string{"1 1 2", "1 1 3"}, ""},
		"given to two at once":      {[]string{"1 2 3", "1 4 4", "5 4 4"}, ""},
		"shared, and then leased":   {[]string{"1 1 2", "1 1 1"}, "A>C B>C"},
		"lines without addresses":   {[]string{"_ _ 1", "_ _ _"}, ""},
		"another port":              {[]string{"1:80 2", "1:80 1:81"}, ""},
		"the same port":             {[]string{"1:80 1:81 2", "1:80 1:81 1:80"}, "A>C"},
		"no port covers every port": {[]string{"1:80 2", "1:80 1"}, "A>B"},
		"a port of a whole address": {[]string{"1 2", "1 1:80"}, "A>B"},
	} {
		if got := leased(c.lists...); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

// A plainLine is a line of the model, which keeps a map and compares every pair of lines.
type plainLine struct {
	address Address
	limit   PingLimit
	labels  map[string]string
	given   uint64
	retired bool
}

type model map[uint32]*plainLine

func (m model) edit(revision uint64, e Edit) {
	l := m[e.Line]
	if l.retired = e.Retire; e.Retire {
		clear(l.labels)
	}
	if e.Address != nil && *e.Address != l.address {
		l.address, l.given = *e.Address, revision
	}
	if e.PingLimit != nil {
		l.limit = *e.PingLimit
	}
	for _, label := range e.Labels {
		if l.labels[label.Name] = label.Value; label.Value == "" {
			delete(l.labels, label.Name)
		}
	}
}

func (m model) displaced(l *plainLine) bool {
	for _, other := range m {
		if !other.retired && other.given > l.given && l.address != (Address{}) && (l.address.Covers(other.address) || other.address.Covers(l.address)) {
			return true
		}
	}
	return false
}

func (m model) shared(l *plainLine) bool {
	for _, other := range m {
		if other != l && !other.retired && l.address != (Address{}) && (l.address.Covers(other.address) || other.address.Covers(l.address)) && !m.displaced(other) {
			return !m.displaced(l)
		}
	}
	return false
}

func TestSharedAddressesAgreeWithAPlainModel(t *testing.T) {
	t.Parallel()
	random, plain, sharing := rand.New(rand.NewPCG(3, 4)), model{}, 0
	for line := range uint32(150) {
		plain[line] = &plainLine{labels: map[string]string{}}
	}
	var table *Table
	index := NewIndex(table)
	for revision := uint64(1); revision <= 200; revision++ {
		var edits []Edit
		before := table
		if revision == 20 {
			table = table.MarkSharing(index, revision).Table
		} else {
			for _, line := range random.Perm(len(plain))[:1+random.IntN(100)] {
				edits = append(edits, randomEdit(random, uint32(line)))
				plain.edit(revision, edits[len(edits)-1])
			}
			table = must.Get(UnmarshalTable(must.Get(must.Get(table.Amend(index, revision, slices.Values(edits))).Table.AppendBinary(nil))))
		}
		for line, l := range plain {
			got := table.Target(line)
			if !l.retired && got.Shared != (revision >= 20 && plain.shared(l)) || got != before.Target(line) && table.RetargetedSince(revision-1, []uint32{line}) == nil {
				t.Fatalf("revision %d, line %d: got %+v", revision, line, got)
			} else if got.Shared {
				sharing++
			}
		}
	}
	if sharing < 1000 {
		t.Errorf("lines shared an address only %d times", sharing)
	}
}

func randomEdit(random *rand.Rand, line uint32) Edit {
	edit := Edit{Line: line}
	switch random.IntN(8) {
	case 0:
		edit.Retire = true
	case 1:
		edit.PingLimit = new(PingLimit(random.IntN(3) * 5000))
	case 2:
		edit.Labels = []Label{{fmt.Sprint("name", random.IntN(40)), strings.Repeat("v", random.IntN(3)*100)}}
	case 3:
		edit.Patch = at("")
	default:
		host := []string{"192.0.2.%d", "192.0.2.%d:80", "192.0.2.%d:256", "2001:db8::%d", "[2001:db8::%d]:80"}[random.IntN(5)]
		edit.Patch = at(fmt.Sprintf(host, random.IntN(25)))
	}
	return edit
}

func TestATableAgreesWithAPlainModelThroughEditsAndRestarts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	random, plain := rand.New(rand.NewPCG(1, 2)), model{}
	for len(plain) < 80 {
		plain[random.Uint32N(4)*20_000+random.Uint32N(100)] = &plainLine{labels: map[string]string{}}
	}
	var table *Table
	index, lines := NewIndex(table), slices.Sorted(maps.Keys(plain))
	for revision := uint64(1); revision <= 1500; revision++ {
		var edits []Edit
		for _, i := range random.Perm(len(lines))[:1+random.IntN(5)] {
			edits = append(edits, randomEdit(random, lines[i]))
			plain.edit(revision, edits[len(edits)-1])
		}
		before, stored := table, maps.Collect(table.Pages())
		amended := must.Get(table.Amend(index, revision, encoded(edits...).All))
		if table = amended.Table; !maps.Equal(stored, maps.Collect(before.Pages())) {
			t.Fatalf("revision %d changed the table before it", revision)
		}
		for _, number := range amended.Pages {
			stored[number] = table.Page(number)
		}
		if maps.DeleteFunc(stored, func(_ uint32, text string) bool { return text == "" }); !maps.Equal(stored, maps.Collect(table.Pages())) {
			t.Fatalf("revision %d changed a page that it did not list", revision)
		}
		if revision%300 == 0 {
			table = must.Get(UnmarshalTable(must.Get(table.AppendBinary(nil))))
			index = NewIndex(table)
		}
		var retargeted []uint32
		names := map[string]bool{}
		for _, line := range lines {
			l := plain[line]
			want := Line{Address: l.address, PingLimit: l.limit}
			for _, name := range slices.Sorted(maps.Keys(l.labels)) {
				want.Labels, names[name] = append(want.Labels, Label{name, l.labels[name]}), true
			}
			if got := table.Of(line); !reflect.DeepEqual(got, want) || !l.retired && table.Target(line).Displaced != plain.displaced(l) {
				t.Fatalf("revision %d, line %d: got %+v and %+v, want %+v", revision, line, got, table.Target(line), want)
			}
			if table.Target(line) != before.Target(line) {
				retargeted = append(retargeted, line)
			}
		}
		told := table.RetargetedSince(revision-1, lines)
		if !slices.Equal(told, amended.Retargeted) || slices.ContainsFunc(retargeted, func(line uint32) bool { return !slices.Contains(told, line) }) || len(told) > len(retargeted)+len(edits) {
			t.Fatalf("revision %d retargeted %v, and says %v and %v", revision, retargeted, amended.Retargeted, told)
		}
		if want := slices.Sorted(maps.Keys(names)); !slices.Equal(table.LabelNames(), want) {
			t.Fatalf("revision %d has the labels %q, want %q", revision, table.LabelNames(), want)
		}
	}
}

func TestALabelThatNoLineHasGivesUpItsPlace(t *testing.T) {
	t.Parallel()
	draft := NewDraft()
	for i := range MaxLabelNames {
		must.Do(draft.Put(0, Patch{Labels: []Label{{fmt.Sprint("name", i), "v"}}}))
	}
	full, another := draft.Table(), encoded(Edit{Line: 1, Patch: Patch{Labels: []Label{{"another", "v"}}}})
	if err := full.Admits(another.All); err == nil {
		t.Error("a label too many was admitted")
	}
	index := NewIndex(full)
	freed := must.Get(full.Amend(index, 1, encoded(Edit{Patch: Patch{Labels: []Label{{Name: "name7"}}}}).All)).Table
	must.Do(freed.Admits(another.All))
	if after := must.Get(freed.Amend(index, 2, another.All)).Table; after.Label(1, "another") != "v" || after.Label(0, "another") != "" || after.Label(0, "name8") != "v" {
		t.Errorf("the lines have %v and %v", after.Of(0), after.Of(1))
	}
}

func encoded(edits ...Edit) Edits { return Edits(EncodeEdits(edits)) }

func FuzzDecoding(f *testing.F) {
	edits := []Edit{{Line: 70, Patch: at("192.0.2.1:80")}, {Line: 3, Patch: Patch{Labels: []Label{{"cable", "7"}}}}}
	f.Add(EncodeEdits(edits))
	f.Add(must.Get(must.Get(new(Table).Amend(NewIndex(nil), 1, slices.Values(edits))).Table.AppendBinary(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if edits := slices.Collect(Edits(data).All); Edits(data).Check() == nil && !reflect.DeepEqual(edits, slices.Collect(encoded(edits...).All)) {
			t.Errorf("%+v changes when it is encoded", edits)
		}
		if table, err := UnmarshalTable(data); err == nil {
			for line := range table.rows {
				table.Of(line)
			}
		}
	})
}
