package state

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

// A large command would hold up the windows that follow it in the log. So it is sent as small
// pieces, between which windows can pass. They do nothing until one last command assembles them.

const (
	pieceSize = 1 << 20
	// uploadLife is how long pieces wait for their Assemble.
	uploadLife = 30 * time.Minute

	// tableUploads has the window in which each upload began. tablePieces is by upload plus index.
	tableUploads table = "upload/"
	tablePieces  table = "piece/"
	// mostPieces is how far apart the ids of uploads are.
	mostPieces = 1 << 16
)

// InPieces returns commands that, committed in order, do what one does. None is much larger than a MiB.
// The pieces hold the command's Guard too, since that of an edit names every line.
func InPieces(ctx context.Context, command Command) ([]Command, error) {
	front, bulk, err := encodeGuarded(ctx, command)
	if err != nil || len(front)+len(bulk) <= pieceSize {
		return []Command{command}, err
	}
	upload, all := piecesOf(front, bulk)
	return append(all, &Assemble{Upload: upload, Size: len(front) + len(bulk)}), nil
}

// piecesOf returns a new upload of some bytes. Its id is not 0.
func piecesOf(parts ...[]byte) (upload uint64, all []Command) {
	upload = max(mostPieces, rand.Uint64()>>1&^(mostPieces-1))
	for _, part := range parts {
		for data := range slices.Chunk(part, pieceSize) {
			all = append(all, &Piece{Upload: upload, Index: uint64(len(all)), data: data})
		}
	}
	return upload, all
}

// encodeGuarded encodes a command within its Guard, in two parts. The bulk ends every wrapper, so none need copy it.
func encodeGuarded(ctx context.Context, command Command) (front, bulk []byte, _ error) {
	if b, ok := command.(bulky); ok {
		bulk, *b.bulk() = *b.bulk(), nil
		defer func(taken []byte) { *b.bulk() = taken }(bulk)
	}
	whole, err := Guard(ctx, command)
	if err == nil {
		front, err = Encode(whole)
	}
	return front, bulk, err
}

// Piece stores a part of a command.
type Piece struct {
	Upload uint64 `json:"upload"`
	Index  uint64 `json:"index"`
	data   []byte
}

// Kind implements Command.
func (*Piece) Kind() Kind { return 1722 }

func (p *Piece) bulk() *[]byte { return &p.data }

func (p *Piece) apply(c *change) ([]byte, error) {
	c.tx.Set(tablePieces.key(p.Upload+p.Index), p.data)
	if p.Index > 0 {
		return nil, nil
	}
	return nil, errors.Join(c.dropAbandonedUploads(), c.save(tableUploads.key(p.Upload), c.head.Last))
}

func (c *change) dropAbandonedUploads() error {
	var abandoned []uint64
	err := tableUploads.scan(c.tx, 0, 1<<63, false, func(upload uint64, row []byte) (bool, error) {
		var began int64
		err := decodeRow(row, &began)
		if began < c.head.Last-int64(uploadLife/c.head.Schedule.Window) {
			abandoned = append(abandoned, upload)
		}
		return true, err
	})
	for i := 0; i < len(abandoned) && err == nil; i++ {
		err = c.dropUpload(abandoned[i])
	}
	return err
}

// readUpload returns an upload's pieces joined, and refuses them unless they have some size.
func (c *change) readUpload(upload uint64, size int) ([]byte, error) {
	joined := make([]byte, 0, size)
	err := tablePieces.scan(c.tx, upload, upload+mostPieces, false, func(_ uint64, data []byte) (bool, error) {
		joined = append(joined, data...)
		return true, nil
	})
	if err == nil && len(joined) != size {
		return refuse("only %d of the change's %d bytes have arrived", len(joined), size)
	}
	return joined, err
}

func (c *change) dropUpload(upload uint64) error {
	var keys []uint64
	err := tablePieces.scan(c.tx, upload, upload+mostPieces, false, func(key uint64, _ []byte) (bool, error) {
		keys = append(keys, key)
		return true, nil
	})
	for _, key := range keys {
		c.tx.Delete(tablePieces.key(key))
	}
	c.tx.Delete(tableUploads.key(upload))
	if r := c.head.rehearsal; r != nil && r.upload == upload {
		c.head.rehearsal = nil
	}
	return err
}

// DropUpload deletes pieces that no command is going to use.
type DropUpload struct {
	Upload uint64 `json:"upload"`
}

// Kind implements Command.
func (*DropUpload) Kind() Kind { return 3043 }

func (d *DropUpload) apply(c *change) ([]byte, error) { return nil, c.dropUpload(d.Upload) }

// Assemble applies the command that an upload's pieces make up. Even if that is refused, the pieces are gone.
type Assemble struct {
	Upload uint64 `json:"upload"`
	Size   int    `json:"size"`
	// Topics are those of the command, in logs that have its guard around the Assemble.
	Topics []Kind `json:"topics"`
}

// Kind implements Command.
func (*Assemble) Kind() Kind { return 1723 }

func (a *Assemble) apply(c *change) ([]byte, error) {
	encoded, err := c.readUpload(a.Upload, a.Size)
	if err = cmp.Or(c.dropUpload(a.Upload), err); err != nil {
		return nil, err
	}
	command, err := Decode(encoded)
	if err != nil {
		return nil, err
	}
	return command.apply(c)
}
