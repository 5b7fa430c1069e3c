package fleet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// A sentLog writes each window's reports as the CSV that decide reads, to
// WINDOW-FIRST.csv, where FIRST begins the process's span. A nil log writes nothing.
type sentLog struct {
	dir  string
	span Span
	mu   sync.Mutex
}

func newSentLog(dir string, span Span) (*sentLog, error) {
	if dir == "" {
		return nil, nil
	}
	return &sentLog{dir: dir, span: span}, os.MkdirAll(dir, 0o755)
}

// add logs a report on lines. Synthetic names need no quoting.
func (l *sentLog) add(collector string, lines []string, report wire.Report) error {
	if l == nil {
		return nil
	}
	var rows []byte
	for i, position := range report.Lines {
		rows = fmt.Appendf(rows, "%s,%s,%g\n", lines[position], collector, report.P[i].Float())
	}
	for _, position := range report.NoData {
		rows = fmt.Appendf(rows, "%s,%s,\n", lines[position], collector)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	path := filepath.Join(l.dir, fmt.Sprintf("%d-%d.csv", report.Window, l.span.First))
	if _, err := os.Stat(path); err != nil {
		rows = append([]byte("line,collector,p\n"), rows...)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(rows)
	return errors.Join(err, file.Close())
}
