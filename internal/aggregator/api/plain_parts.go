package api

import "sync"

// plainParts has the text of the compressed parts that are being sent to readers that take no compression.
// Those at the same part share it, so however many read a list, they hold no more than its text.
type plainParts struct {
	mu sync.Mutex
	// sending is by the first byte of the compressed part.
	sending map[*byte]*plainPart
}

type plainPart struct {
	readers int
	buffer  *[]byte
	text    func() ([]byte, error)
}

// write unpacks a part for one reader.
func (p *plainParts) write(w patientWriter, packed []byte) error {
	part := p.borrow(packed)
	defer p.giveBack(packed, part)
	text, err := part.text()
	if err == nil {
		_, err = w.Write(text)
	}
	return err
}

func (p *plainParts) borrow(packed []byte) *plainPart {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sending == nil {
		p.sending = map[*byte]*plainPart{}
	}
	part := p.sending[&packed[0]]
	if part == nil {
		buffer := scratch.Get().(*[]byte)
		part = &plainPart{buffer: buffer, text: sync.OnceValues(func() (_ []byte, err error) {
			*buffer, err = decompressor().DecodeAll(packed, (*buffer)[:0])
			return *buffer, err
		})}
		p.sending[&packed[0]] = part
	}
	part.readers++
	return part
}

func (p *plainParts) giveBack(packed []byte, part *plainPart) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if part.readers--; part.readers == 0 {
		delete(p.sending, &packed[0])
		scratch.Put(part.buffer)
	}
}
