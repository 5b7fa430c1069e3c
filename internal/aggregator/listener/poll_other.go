//go:build !linux

package listener

import (
	"context"
	"net"
	"time"
)

// Without epoll, each link keeps a goroutine.
type poller struct{}

func startPoller(context.Context, func() time.Duration) *poller { return nil }

func (*poller) adopt(*net.TCPConn) parkable { return nil }
