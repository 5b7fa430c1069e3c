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

// restoreUnsaved tells the detector what a crash has lost. A file about other baselines is from before their save, so nothing was.
// If the file is missing or damaged, all that can be lost is taken to be, so that no fault passes for drift.
func (c *Collector) restoreUnsaved(baselines uint32) {
	c.unsaved = unsaved{baselines, c.detector.Saved()}
	// There are more windows only if saves were failing. Baselines as old as that may have drifted.
	most := max(saveWindows, uint32(minSaveInterval/c.config.Window))
	switch h, stops, err := c.readUnsaved(); {
	case err != nil:
		c.detector.NoteLost(detect.Unsaved{Windows: most})
	case h.Baselines == baselines:
		c.unsaved.Windows, c.unsaved.Stops = min(h.Windows, most), stops
		c.detector.NoteLost(c.unsaved.Unsaved)
	}
}

func (c *Collector) readUnsaved() (h unsavedHeading, stops []detect.Stop, _ error) {
	data, _ := c.disk.read(unsavedFile)
	size, err := binary.Decode(data, binary.BigEndian, &h)
	if err != nil || h.Windows == 0 || int64(h.Stops) > int64(len(data)) {
		return h, nil, errDamaged
	}
	stops = make([]detect.Stop, h.Stops)
	_, err = binary.Decode(data[size:], binary.BigEndian, stops)
	return h, stops, err
}

// noteUnsaved counts windows that had samples. Errors are left for the next save to report.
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
	_ = c.disk.writeInPlace(unsavedFile, os.O_CREATE, must.Get(binary.Append(data, binary.BigEndian, u.Stops)))
}
