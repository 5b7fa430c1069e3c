package state

import "context"

// Await returns the first head that satisfies a condition, or ctx's error once that has ended.
func (s *Store) Await(ctx context.Context, holds func(*Head) bool) (*Head, error) {
	for ctx.Err() == nil {
		head, changed := s.Watch()
		if holds(head) {
			return head, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}
