package collector

import (
	"encoding/binary"
	"os"
)

// unsaved counts the windows that have had samples since the baselines were saved, which a crash would lose.
// Its file is these two numbers, big-endian.
type unsaved struct {
	Baselines uint32 // their checksum
	Windows   uint32
}

// restoreUnsaved tells the detector what a crash has lost. A file that is missing, damaged or about other baselines counts as no loss.
func (c *Collector) restoreUnsaved(baselines uint32) {
	data, _ := c.disk.read(unsavedFile)
	if _, err := binary.Decode(data, binary.BigEndian, &c.unsaved); err != nil || c.unsaved.Baselines != baselines {
		c.unsaved = unsaved{Baselines: baselines}
		return
	}
	// There are more only if saves were failing. Baselines as old as that may have drifted.
	most := max(saveWindows, uint32(minSaveInterval/c.config.Window))
	c.detector.NoteLostWindows(uint16(min(c.unsaved.Windows, most)))
}

// noteUnsaved counts windows that had samples. It writes in place and does not sync, which outlasts the process at next to no cost.
// Errors are left for the next save to report.
func (c *Collector) noteUnsaved(windows int64) {
	if c.disk == "" {
		return
	}
	c.unsaved.Windows += uint32(windows)
	if file, err := os.OpenFile(c.disk.path(unsavedFile), os.O_WRONLY|os.O_CREATE, 0o666); err == nil {
		_ = binary.Write(file, binary.BigEndian, c.unsaved)
		_ = file.Close()
	}
}
