package collector

import (
	"bytes"
	"fmt"
)

// A line that goes off or comes back gets a row of the state log, so that a crash neither loses its cause nor brings back an old one.

const downtimeRow = "downtime-1 %q %q\n"

func (l *stateLog) addDowntime(line string, record []byte) {
	l.addRow(withChecksum(fmt.Appendf(nil, downtimeRow, line, record)))
}

func readDowntimeRow(row []byte) (line string, record []byte, ok bool) {
	_, text, _ := bytes.Cut(row, []byte(" "))
	_, err := fmt.Sscanf(string(text), downtimeRow, &line, &record)
	return line, record, err == nil && bytes.Equal(row, withChecksum(text))
}

func (c *Collector) restoreDowntimesLocked() {
	for _, row := range c.stateLog.all() {
		name, record, ok := readDowntimeRow(row)
		line, tested := c.lineTable.index[name]
		if !ok || !tested {
			continue
		}
		if err := c.detector.RestoreDowntime(line, record); err != nil {
			c.logger.Error("a line's cause has been lost", "line", name, "error", err)
		}
	}
}
