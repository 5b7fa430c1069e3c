package ledger

import (
	"context"
	"errors"
	"io"
	"net"
)

// Ledger is one replica of the log.
type Ledger struct{}

func Open(Config) (*Ledger, error)                                { return nil, errors.ErrUnsupported }
func Restore(string, io.Reader, RestoreOptions) error             { return errors.ErrUnsupported }
func (*Ledger) Run(context.Context) error                         { return errors.ErrUnsupported }
func (*Ledger) Serve(conn net.Conn, from uint64)                  {}
func (*Ledger) Propose(context.Context, []byte) ([]byte, error)   { return nil, errors.ErrUnsupported }
func (*Ledger) Barrier(context.Context) error                     { return errors.ErrUnsupported }
func (*Ledger) Lead(context.Context) (context.Context, error)     { return nil, errors.ErrUnsupported }
func (*Ledger) Status() Status                                    { return Status{} }
func (*Ledger) Read(func(Reader) error) error                     { return errors.ErrUnsupported }
func (*Ledger) Vouch() error                                      { return errors.ErrUnsupported }
func (*Ledger) AddMember(context.Context, Member) error           { return errors.ErrUnsupported }
func (*Ledger) RemoveMember(ctx context.Context, id uint64) error { return errors.ErrUnsupported }
func (*Ledger) Promote(ctx context.Context, id uint64) error      { return errors.ErrUnsupported }
func (*Ledger) Backup(context.Context, io.Writer) error           { return errors.ErrUnsupported }
