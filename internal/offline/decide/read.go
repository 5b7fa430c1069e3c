package decide

import (
	"context"
	"fmt"
	"io"
	"math"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/table"
)

// chunkRows is how many rows are allocated at once. Chunks never move, so a
// large file needs no spare copy of itself.
const chunkRows = 1 << 14

// entry is one row of the file.
type entry struct {
	earlier   uint32 // the id of the same line's row before, or 0
	collector uint32
	p         fdr.P
	missing   bool
}

// rows holds a file, in any order, at 12 bytes a row. The rows of each line
// form a list that starts at the latest. Row ids count from 1.
type rows struct {
	lines, collectors topology.Numbering

	latest []uint32 // by line
	chunks []*[chunkRows]entry
	count  uint32
}

var columns = []table.Column{
	{Name: "line", Aliases: []string{"line id", "line name"}},
	{Name: "collector", Aliases: []string{"collector id", "collector name"}},
	{Name: "p", Aliases: []string{"p value", "p val"}},
}

func readRows(ctx context.Context, r io.Reader, maxLines int) (*rows, error) {
	file := &rows{}
	return file, table.Each(r, columns, func(reader *table.Reader, fields []string) error {
		line, row, err := file.parse(reader, fields)
		if err != nil {
			return err
		}
		if maxLines > 0 && file.lines.Len() > maxLines {
			return reader.Errorf("%q makes %d different lines, but --lines is %d", fields[0], file.lines.Len(), maxLines)
		}
		if err := file.add(line, row); err != nil {
			return reader.Errorf("%w", err)
		}
		if file.count%chunkRows == 0 {
			return ctx.Err()
		}
		return nil
	})
}

func (f *rows) parse(reader *table.Reader, fields []string) (line uint32, row entry, err error) {
	if line, err = f.lines.Number(fields[0]); err != nil {
		return 0, row, reader.Errorf("line: %w", err)
	}
	if row.collector, err = f.collectors.Number(fields[1]); err != nil {
		return 0, row, reader.Errorf("collector: %w", err)
	}
	if row.missing = table.Missing(fields[2]); row.missing {
		return line, row, nil
	}
	p, err := reader.Float(fields[2])
	if err != nil {
		return 0, row, err
	}
	if row.p, err = fdr.ParseP(p); err != nil {
		return 0, row, reader.Errorf("%w", err)
	}
	return line, row, nil
}

func (f *rows) add(line uint32, row entry) error {
	if f.count == math.MaxUint32 {
		return fmt.Errorf("the file has more than %d rows", f.count)
	}
	if int(line) == len(f.latest) {
		f.latest = append(f.latest, 0)
	}
	if f.count++; int(f.count/chunkRows) == len(f.chunks) {
		f.chunks = append(f.chunks, new([chunkRows]entry))
	}
	row.earlier, f.latest[line] = f.latest[line], f.count
	*f.at(f.count) = row
	return nil
}

func (f *rows) at(id uint32) *entry { return &f.chunks[id/chunkRows][id%chunkRows] }

// dropRepeats leaves one row for each collector of each line: its first with a
// p-value, as in the cluster, where a collector's first report stands. It
// returns how many rows it dropped, and the line with the most collectors.
func (f *rows) dropRepeats() (dropped int, widest uint32, width int) {
	type sighting struct{ line, id uint32 }
	seen := make([]sighting, f.collectors.Len())
	for i := range f.latest {
		line, collectors := uint32(i), 0
		for link := &f.latest[line]; *link != 0; {
			row := f.at(*link)
			last := &seen[row.collector]
			if last.id == 0 || last.line != line {
				*last = sighting{line, *link}
				link = &row.earlier
				collectors++
				continue
			}
			if kept := f.at(last.id); !row.missing {
				kept.p, kept.missing = row.p, false
			}
			*link = row.earlier
			dropped++
		}
		if collectors > width {
			widest, width = line, collectors
		}
	}
	return dropped, widest, width
}
