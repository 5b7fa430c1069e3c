//go:build !linux

package uplink

import (
	"net"
	"time"
)

// oneWayDelay is not known here, so reports are later by that much.
func oneWayDelay(net.Conn) time.Duration { return 0 }

func acknowledged(net.Conn) bool { return false }
