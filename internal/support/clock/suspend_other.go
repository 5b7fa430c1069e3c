//go:build !linux

package clock

import "time"

func timeSuspended() time.Duration { return 0 }

func sinceBoot() time.Duration { return 0 }
