package collector

import (
	"context"
	"encoding/json"
	"maps"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	pingLimitsFile    = "ping_limits.json"
	pingLimitsVersion = 2 // Version 1 lacks only which modems count their answers.
	savePingLimits    = time.Minute
)

// pingLimits keeps what the prober has measured of the modems, so that a restart needs no new trains.
type pingLimits struct {
	mu      sync.Mutex
	file    savedPingLimits
	unsaved bool
}

type savedPingLimits struct {
	Version int                     `json:"version"`
	Lines   map[string]probe.Learnt `json:"lines"`
	// Link names the interface on which the lines last answered.
	Link string `json:"link,omitempty"`
}

// load starts afresh if the file is damaged, since all of it can be measured again.
func (p *pingLimits) load(c *Collector) {
	var err error
	if p.file, err = readJSON[savedPingLimits](c.disk, pingLimitsFile, pingLimitsVersion); err != nil || p.file.Lines == nil {
		if p.file.Lines = map[string]probe.Learnt{}; err != nil {
			c.logger.Warn("the modems' limits are measured again, since their file cannot be read", "file", c.disk.path(pingLimitsFile))
		}
	}
	p.file.Version = pingLimitsVersion
}

func (p *pingLimits) of(line string) probe.Learnt {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.file.Lines[line]
}

func (p *pingLimits) learn(line string, learnt probe.Learnt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.file.Lines[line], p.unsaved = learnt, true
}

func (p *pingLimits) learnLink(name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.file.Link, p.unsaved = name, p.unsaved || name != p.file.Link
}

// keepOnly forgets the lines that have left.
func (p *pingLimits) keepOnly(lines map[string]int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.file.Lines, func(line string, _ probe.Learnt) bool { _, stays := lines[line]; return !stays })
}

// keep saves now and then, and once more when ctx ends.
func (p *pingLimits) keep(ctx context.Context, c *Collector) {
	for ended := false; !ended; {
		ended = clock.Sleep(ctx, savePingLimits) != nil
		var text []byte
		p.mu.Lock()
		if p.unsaved {
			text, _ = json.Marshal(p.file) // Its numbers are finite.
		}
		p.unsaved = false
		p.mu.Unlock()
		if text == nil {
			continue
		}
		if err := c.disk.write(pingLimitsFile, text); err != nil {
			c.logger.Error("cannot save the modems' limits", "error", err)
		}
	}
}
