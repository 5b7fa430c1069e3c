package recorder

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

// firstNewLine is the number of the first line that an editor adds.
const firstNewLine = 100_000

// editor makes one edit after another, on lines that no other editor touches.
type editor struct {
	*operator
	cluster *client.Client
	random  *rand.Rand
	// rows are surely in the inventory, and former ones may not be.
	rows, former []record.Row
	added        int
}

// edit changes addresses often and lines now and then, and keeps exporting the inventory, until ctx ends.
func (o *operator) edit(ctx context.Context) error {
	cluster, err := o.client()
	if err != nil {
		return err
	}
	defer cluster.Close()
	var editors [2]editor
	for i := range editors {
		editors[i] = editor{operator: o, cluster: cluster, random: rand.New(rand.NewPCG(o.Seed, hash("editor")+uint64(i)))}
	}
	for i, row := range o.Setup.Founded {
		editors[i%2].rows = append(editors[i%2].rows, row)
	}
	var group sync.WaitGroup
	group.Go(func() { editors[0].repeat(ctx, 3*o.beat(), editors[0].readdress) })
	group.Go(func() { editors[1].repeat(ctx, 15*o.beat(), editors[1].rewire) })
	for pace.Sleep(ctx, 11*o.beat()) {
		o.export(ctx, cluster, o.anyReplica())
	}
	group.Wait()
	for replica := range o.access.Addresses {
		o.export(context.WithoutCancel(ctx), cluster, replica)
	}
	return nil
}

// repeat takes a step after each pause of up to some length.
func (e *editor) repeat(ctx context.Context, pause time.Duration, step func(context.Context)) {
	for pace.Sleep(ctx, time.Duration(e.random.Int64N(int64(pause)))) {
		step(ctx)
	}
}

// address returns one that no line has had.
func (e *editor) address() string {
	n := e.serial.Add(1)
	return netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}).String()
}

// readdress gives a few lines new addresses. One is among a few busy lines, so that a late attempt meets newer ones.
func (e *editor) readdress(ctx context.Context) {
	const busy = 4
	var edit record.Edit
	var request client.InventoryEdit
	for _, row := range append([]record.Row{e.rows[e.random.IntN(busy)]}, e.rows[busy+e.random.IntN(len(e.rows)-2*busy):][:e.random.IntN(busy)]...) {
		row.Address = e.address()
		edit.Put, request.Put = append(edit.Put, row), append(request.Put, client.LinePut{Line: row.Line, Address: &row.Address})
	}
	e.send(ctx, edit, request)
}

// rewire adds, retires and moves lines, in any mixture.
func (e *editor) rewire(ctx context.Context) {
	if e.Rewiring != nil {
		e.Rewiring <- struct{}{}
		defer func() { <-e.Rewiring }()
	}
	var edit record.Edit
	var retired []record.Row
	put := func(line string, place record.Place) {
		edit.Put = append(edit.Put, record.Row{Line: line, Place: place, Address: e.address()})
	}
	anywhere := func() record.Place { return e.Setup.Founded[e.random.IntN(len(e.Setup.Founded))].Place }
	marker := e.takeAny(&e.rows) // Its address shows whether the edit was made.
	put(marker.Line, marker.Place)
	for range 1 + e.random.IntN(4) {
		switch draw := e.random.IntN(40); {
		case draw < 16:
			put(e.newLine(draw == 0), anywhere())
		case draw < 20 && len(e.former) > 0:
			put(e.takeAny(&e.former).Line, anywhere())
		case draw < 38:
			retired = append(retired, e.takeAny(&e.rows))
			edit.Retire = append(edit.Retire, retired[len(retired)-1].Line)
		default:
			at := slices.IndexFunc(e.rows, func(row record.Row) bool { return e.standsFaulty(row.Line) })
			if draw == 38 || at < 0 {
				at = e.random.IntN(len(e.rows))
			}
			put(e.rows[at].Line, anywhere())
			e.rows = slices.Delete(e.rows, at, at+1)
		}
	}
	request := client.InventoryEdit{Retire: edit.Retire, AcceptRisks: true}
	for _, row := range edit.Put {
		request.Put = append(request.Put, client.LinePut{Line: row.Line, Region: &row.Region, Node: &row.Node, Port: &row.Port, Address: &row.Address})
	}
	if e.former = append(e.former, retired...); e.send(ctx, edit, request) {
		e.rows = append(e.rows, edit.Put...)
	} else {
		e.former = append(e.former, edit.Put...)
	}
}

func (e *editor) takeAny(rows *[]record.Row) record.Row {
	at := e.random.IntN(len(*rows))
	row := (*rows)[at]
	*rows = slices.Delete(*rows, at, at+1)
	return row
}

func (e *editor) standsFaulty(name string) bool { return e.script().standing(lineNamed(name)) == plain }

// newLine returns a name that no line has had.
func (e *editor) newLine(faulty bool) string {
	for {
		e.added++
		if name := fmt.Sprint("line-", firstNewLine+e.added); !faulty || e.standsFaulty(name) {
			return name
		}
	}
}

// send makes an edit on any replica. Some edits have a wrong row, some are repeated for no need, and some get
// no answer since their sender hangs up. One whose fate is unknown may be repeated, or left at that.
func (e *editor) send(ctx context.Context, edit record.Edit, request client.InventoryEdit) (confirmed bool) {
	edit.Key = record.Key{Kind: record.EditLines, Subject: fmt.Sprint(e.serial.Add(1))}
	if edit.Wrong = e.random.IntN(20) == 0; edit.Wrong {
		request.Put = append(request.Put, client.LinePut{Line: e.rows[len(e.rows)-1].Line, Address: new("nowhere at all")})
	}
	for again := true; again && ctx.Err() == nil; again = e.random.IntN(8) == 0 || !confirmed && !edit.Wrong && e.random.IntN(2) == 0 {
		patience := changeTimeout
		if edit.Hasty = e.random.IntN(8) == 0; edit.Hasty {
			patience = time.Millisecond << e.random.IntN(9)
		}
		asking, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		edit.Began, edit.Error = now(), ""
		result, err := e.cluster.Pin(e.target()).EditInventory(asking, request)
		if cancel(); err != nil {
			edit.Error = err.Error()
		}
		edit.Ended, edit.Code, edit.FirstWindow = now(), statusOf(err), result.FirstWindow
		e.out.Write(record.Event{Edit: &edit})
		confirmed = confirmed || edit.Confirmed()
	}
	return confirmed
}

// export records how a replica's inventory differs from the first.
func (o *operator) export(ctx context.Context, cluster *client.Client, replica int) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var file bytes.Buffer
	export := record.Export{Replica: replica, Began: now()}
	if cluster.Pin(o.access.Addresses[replica]).ExportInventory(ctx, &file, client.LineQuery{}) != nil {
		return
	}
	table, _ := csv.NewReader(&file).ReadAll() // If it does not parse, the record shows every line as gone.
	founded := map[string]record.Row{}
	for _, row := range o.Setup.Founded {
		founded[row.Line] = row
	}
	for _, cells := range table[min(1, len(table)):] {
		cell := map[string]string{}
		for i, column := range table[0] {
			cell[column] = cells[i]
		}
		row := record.Row{Line: cell["line"], Place: record.Place{Region: cell["region"], Node: cell["node"], Port: cell["port"]}, Address: cell["address"]}
		if founded[row.Line] != row {
			export.Changed = append(export.Changed, row)
		}
		delete(founded, row.Line)
	}
	export.Gone, export.Ended = slices.Sorted(maps.Keys(founded)), now()
	o.out.Write(record.Event{Export: &export})
}
