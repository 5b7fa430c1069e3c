// Package volatile keeps a few bytes in the machine's memory. They outlive the process but
// not the machine's run, and they do not go back in time with a disk or a copied folder.
package volatile

import (
	"bytes"
	"sync"
)

// Cell holds one value, whose length never changes.
type Cell interface {
	// Load returns nil if there is no value.
	Load() []byte
	Store(value []byte) error
}

// Simulated is a Cell for machines that are simulated within one process.
type Simulated struct {
	mu    sync.Mutex
	value []byte
}

// Load implements Cell.
func (s *Simulated) Load() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.value
}

// Store implements Cell.
func (s *Simulated) Store(value []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.value = bytes.Clone(value)
	return nil
}

// Copy returns a cell that later stores to this one do not reach.
func (s *Simulated) Copy() *Simulated { return &Simulated{value: s.Load()} }
