package collector

import (
	"context"
	"net"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

func TestKnownIssueAFeedFromAnotherMachineIsNotEncrypted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		port := pipes{conns: make(chan net.Conn), done: ctx.Done()}
		go func() { _ = b.Serve(ctx, port, Feeds{Naming: feed.DefaultNaming(), Token: "secret"}) }()
		poller := port.dial("192.0.2.1")
		defer poller.Close()
		knownbug.Shows(t, answered(poller, "secret"), "a token that came in the clear from another machine was answered")
	})
}
