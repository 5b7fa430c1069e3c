package collector

import (
	"encoding/binary"
	"os"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/must"
)

// unsaved is what a crash would lose of the time since some baselines were saved.
type unsaved struct {
	baselines uint32 // their checksum
	detect.Unsaved
}

// The file is this heading and then the stops, all big-endian. Whatever follows is left from a longer one.
type unsavedHeading struct{ Baselines, Windows, Stops uint32 }

// restoreUnsaved tells the detector what a crash has lost. A file that is missing, damaged or about other baselines counts as no loss.
func (c *Collector) restoreUnsaved(baselines uint32) {
	c.unsaved = unsaved{baselines, c.detector.Saved()}
	data, _ := c.disk.read(unsavedFile)
	var h unsavedHeading
	size, err := binary.Decode(data, binary.BigEndian, &h)
	if err != nil || h.Baselines != baselines || int64(h.Stops) > int64(len(data)) {
		return
	}
	stops := make([]detect.Stop, h.Stops)
	if _, err := binary.Decode(data[size:], binary.BigEndian, stops); err != nil {
		return
	}
	// There are more windows only if saves were failing. Baselines as old as that may have drifted.
	most := max(saveWindows, uint32(minSaveInterval/c.config.Window))
	c.unsaved.Windows, c.unsaved.Stops = min(h.Windows, most), stops
	c.detector.NoteLost(c.unsaved.Unsaved)
}

// noteUnsaved counts windows that had samples. It writes in place and does not sync, which outlasts the process at next to no cost.
// Errors are left for the next save to report.
func (c *Collector) noteUnsaved(windows int64) {
	if c.disk == "" {
		return
	}
	u := &c.unsaved
	u.Windows += uint32(windows)
	c.mu.Lock()
	c.detector.NoteStops(&u.Unsaved)
	c.mu.Unlock()
	data := must.Get(binary.Append(nil, binary.BigEndian, unsavedHeading{u.baselines, u.Windows, uint32(len(u.Stops))}))
	if file, err := os.OpenFile(c.disk.path(unsavedFile), os.O_WRONLY|os.O_CREATE, 0o666); err == nil {
		_, _ = file.Write(must.Get(binary.Append(data, binary.BigEndian, u.Stops)))
		_ = file.Close()
	}
}
