package segments

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/wire"
)

// An object is its pages, their table of contents, the length of that table in 4 bytes, and magic.
const (
	formatVersion = 1
	magic         = "remint segment\n"
	trailerBytes  = 4 + len(magic)
	// suffixBytes holds the table of about 750 pages. A longer table takes a second read.
	suffixBytes   = 32 << 10
	maxTableBytes = 4 << 20
	// maxPageBytes fits an almost full page and the largest block, even if compression enlarges them.
	maxPageBytes = (blockPageBytes + protocol.MaxSealedBlockBytes) / 100 * 101
	// maxReadBytes bounds one read of the store, which has a timeout and allocates its length in advance.
	maxReadBytes = 4 << 20
)

// Digest is a SHA-256 hash. That of an object covers its table of contents, and so all of its pages.
type Digest [sha256.Size]byte

// page is an entry of a table of contents.
type page struct {
	// firstKey is the page's first height or hash.
	firstKey  uint64
	byteCount int
	digest    Digest
	// offset is not stored, because pages are consecutive.
	offset int64
}

// Code implements wire.Coder.
func (p *page) Code(c *wire.Codec) {
	wire.Uint(c, &p.firstKey)
	if wire.Uint(c, &p.byteCount); p.byteCount == 0 || p.byteCount > maxPageBytes {
		c.Reject("a page has %d bytes, expected 1 to %d", p.byteCount, maxPageBytes)
	}
	c.Fixed(p.digest[:])
}

// object is the table of contents of a stored object.
type object struct {
	name   string
	pages  []page
	digest Digest
}

// Code implements wire.Coder.
func (o *object) Code(c *wire.Codec) {
	c.Version("segment", formatVersion)
	wire.List(c, &o.pages, maxTableBytes/sha256.Size)
}

// pageSource passes the pages of an object to addPage, in order.
type pageSource func(addPage func(firstKey uint64, data []byte) error) error

// encodeObject writes the object with the pages of source, and returns its digest.
func encodeObject(writer io.Writer, source pageSource) (Digest, error) {
	var o object
	err := source(func(firstKey uint64, data []byte) error {
		o.pages = append(o.pages, page{firstKey: firstKey, byteCount: len(data), digest: sha256.Sum256(data)})
		_, err := writer.Write(data)
		return err
	})
	if err != nil {
		return Digest{}, err
	}
	table := wire.Encode(&o)
	_, err = writer.Write(append(binary.BigEndian.AppendUint32(table, uint32(len(table))), magic...))
	return sha256.Sum256(table), err
}

// writeObject stores the pages of source under name, reads all of them back and compares them.
func (a *Archive) writeObject(name string, source pageSource) error {
	var digest Digest
	err := a.store.WriteObject(name, func(writer io.Writer) (err error) {
		digest, err = encodeObject(writer, source)
		return err
	})
	if err != nil {
		return fmt.Errorf("%w: write %s: %w", ErrUnavailable, name, err)
	}
	return a.checkObject(name, digest)
}

// checkObject reads all of the object with name, and checks that it has digest.
func (a *Archive) checkObject(name string, digest Digest) error {
	a.objects.Remove(name)
	o, err := a.loadObject(name)
	if err == nil {
		err = o.checkDigest(digest)
	}
	if err != nil {
		return err
	}
	return a.scanPages(o.name, o.pages, func(*page, []byte) error { return nil })
}

func (o *object) checkDigest(expected Digest) error {
	if o.digest != expected {
		return newDamageError(o.name, fmt.Errorf("it is altered: its digest is %x, expected %x", o.digest, expected))
	}
	return nil
}

// useObject calls use with the cached table of contents of name. If use finds damage, the table is
// loaded once more, because another node may have replaced the object.
func (a *Archive) useObject(name string, use func(*object) error) (err error) {
	for range 2 {
		var o *object
		if o, err = cache.LoadValue(a.objects, name, func() (*object, error) { return a.loadObject(name) }); err != nil {
			return err
		}
		if err = use(o); !errors.Is(err, ErrDamaged) {
			return err
		}
		if a.objects.Remove(name); errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
	}
	return err
}

func (a *Archive) loadObject(name string) (*object, error) {
	table, err := a.readTable(name, suffixBytes)
	if err != nil {
		return nil, err
	}
	o := &object{name: name, digest: sha256.Sum256(table)}
	if err := wire.Decode(table, o); err != nil {
		return nil, newDamageError(name, fmt.Errorf("its table of contents is altered: %w", err))
	}
	for index := 1; index < len(o.pages); index++ {
		o.pages[index].offset = o.pages[index-1].offset + int64(o.pages[index-1].byteCount)
	}
	return o, nil
}

// readTable returns the encoded table of contents, which it expects in the last byteCount bytes.
func (a *Archive) readTable(name string, byteCount int) ([]byte, error) {
	suffix, err := a.readStore(name, func() ([]byte, error) { return a.store.ReadSuffix(name, byteCount) })
	if err != nil {
		return nil, err
	}
	end := len(suffix) - trailerBytes
	if end < 0 || !bytes.HasSuffix(suffix, []byte(magic)) {
		return nil, newDamageError(name, errors.New("it is truncated: it lacks its trailer"))
	}
	switch tableBytes := int(binary.BigEndian.Uint32(suffix[end:])); {
	case tableBytes <= end:
		return suffix[end-tableBytes : end], nil
	case tableBytes <= maxTableBytes && len(suffix) == suffixBytes && byteCount == suffixBytes:
		return a.readTable(name, tableBytes+trailerBytes)
	default:
		return nil, newDamageError(name, fmt.Errorf("it is altered: it claims a table of contents of %d bytes", tableBytes))
	}
}

// scanPages visits the content of consecutive pages of the object with name, after checking each digest.
func (a *Archive) scanPages(name string, pages []page, visit func(*page, []byte) error) error {
	for len(pages) > 0 {
		count, byteCount := 1, pages[0].byteCount
		for ; count < len(pages) && byteCount+pages[count].byteCount <= maxReadBytes; count++ {
			byteCount += pages[count].byteCount
		}
		data, err := a.readRange(name, pages[0].offset, byteCount)
		if err != nil {
			return err
		}
		for index := range count {
			p := &pages[index]
			if sha256.Sum256(data[:p.byteCount]) != p.digest {
				return newDamageError(name, fmt.Errorf("the page at offset %d is altered", p.offset))
			}
			if err := visit(p, data[:p.byteCount]); err != nil {
				return err
			}
			data = data[p.byteCount:]
		}
		pages = pages[count:]
	}
	return nil
}

// readRange returns exactly byteCount bytes from offset of the object with name.
func (a *Archive) readRange(name string, offset int64, byteCount int) (data []byte, err error) {
	for len(data) < byteCount {
		start, length := offset+int64(len(data)), min(byteCount-len(data), maxReadBytes)
		piece, err := a.readStore(name, func() ([]byte, error) { return a.store.ReadRange(name, start, length) })
		if err != nil {
			return nil, err
		}
		if len(piece) < length {
			return nil, newDamageError(name, fmt.Errorf("it is truncated at offset %d", start+int64(len(piece))))
		}
		data = append(data, piece...)
	}
	return data, nil
}
