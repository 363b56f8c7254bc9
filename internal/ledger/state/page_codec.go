package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sort"
)

// A stored page is a sequence of records. The first lists all items, and each later one some changes.
//
//	record    = version:1 item* 0x00
//	item      = header:varint [rangeBits:1] mask:varint keyByte* (leaf | reference)
//	leaf      = height:varint value
//	reference = bit:1 tier:1 weight:1 leafCount:varint hash
//
// header is 2 + 2*len(value), with an empty value for a reference, plus 1 if rangeBits is present. The
// item then replaces all items that share the first rangeBits bits of its key, and otherwise it follows
// the record's previous item. The key is that of the previous item, or the page's prefix, in which the
// byte with index 17-i is replaced for each bit 2^i of mask, from the lowest.
const (
	pageVersion     = 1
	endOfRecord     = 0
	firstItemHeader = 2
	// noRange stands for absent rangeBits.
	noRange = 0xff
)

// ErrCorruptPage reports a stored page that is absent or malformed, or does not have its parent's hash.
var ErrCorruptPage = errors.New("corrupt state page")

// recordEncoder encodes keys and records into shared buffers.
type recordEncoder struct {
	data        []byte
	previousKey Key
}

// takeData removes what has been encoded from e, which keeps the unused capacity.
func (e *recordEncoder) takeData() []byte {
	data := e.data
	e.data = data[len(data):]
	return slices.Clip(data)
}

// encodeStoreKey returns the key of the page with id, and reserves space for a record of it.
func (e *recordEncoder) encodeStoreKey(id pageID) []byte {
	const reservedBytes, bufferBytes = maxPageWeight * weightUnitBytes, 32 << 10
	if cap(e.data) < reservedBytes {
		e.data = make([]byte, 0, bufferBytes)
	}
	e.data = id.appendStoreKey(e.data)
	return e.takeData()
}

func (e *recordEncoder) beginRecord(id pageID) {
	e.data, e.previousKey = append(e.data, pageVersion), id.prefix
}

func (e *recordEncoder) endRecord() { e.data = append(e.data, endOfRecord) }

func (e *recordEncoder) appendItem(next *item, rangeBits uint8) {
	data, header := e.data, uint64(firstItemHeader+2*len(next.leaf.Value))
	if rangeBits == noRange {
		data = binary.AppendUvarint(data, header)
	} else {
		data = append(binary.AppendUvarint(data, header+1), rangeBits)
	}
	var mask uint64
	key, changed := &next.id.prefix, make([]byte, 0, KeySize)
	for index, firstIndex := KeySize-1, int(findCritBit(key, &e.previousKey)/8); index >= firstIndex; index-- {
		if key[index] != e.previousKey[index] {
			mask, changed = mask|1<<(KeySize-1-index), append(changed, key[index])
		}
	}
	data, e.previousKey = append(binary.AppendUvarint(data, mask), changed...), *key
	if next.isLeaf() {
		e.data = append(binary.AppendUvarint(data, next.leaf.Height), next.leaf.Value...)
	} else {
		e.data = append(binary.AppendUvarint(append(data, next.id.bit, next.tier, next.weight), next.leafCount), next.hash[:]...)
	}
}

// appendRecord appends the first record of the page with id.
func (e *recordEncoder) appendRecord(id pageID, items []item) {
	e.beginRecord(id)
	for index := range items {
		e.appendItem(&items[index], noRange)
	}
	e.endRecord()
}

// pageDecoder parses the records of a page.
type pageDecoder struct {
	byteReader
	previousKey Key
}

// decodeItems returns the ordered items of the records in data, which they alias, in the memory of buffer.
// appendedWeight is the weight of the records after the first.
func decodeItems(buffer []item, id pageID, data []byte) (items []item, appendedWeight int, err error) {
	d, items := pageDecoder{byteReader: byteReader{remaining: data, sentinel: ErrCorruptPage}}, buffer[:0]
	for ; len(d.remaining) > 0; appendedWeight = max(appendedWeight, len(d.remaining)/weightUnitBytes) {
		if version := d.readVarint(); version != pageVersion {
			d.reject("state page version is %d, expected %d", version, pageVersion)
		}
		d.previousKey = id.prefix
		for position, header := 0, d.readVarint(); header != endOfRecord; position, header = position+1, d.readVarint() {
			if header%2 == 0 && position == len(items) {
				items = slices.Grow(items, 1)[:position+1]
				d.readItem(header, &items[position])
				continue
			}
			rangeBits, end := uint8(noRange), position
			if header%2 == 1 {
				rangeBits = min(d.readBytes(1)[0], keyBits)
			}
			var next item
			if d.readItem(header, &next); rangeBits != noRange {
				position, end = findItemRange(items, makePageID(&next.id.prefix, rangeBits))
			}
			items = slices.Replace(items, position, end, next)
		}
	}
	for index := 1; index < len(items); index++ {
		if !items[index-1].precedes(&items[index]) {
			d.reject("item %d with key %x is out of order", index, items[index].id.prefix)
		}
	}
	return items, appendedWeight, d.err
}

// findItemRange returns the range of the indexes of the items whose keys have the prefix of id.
func findItemRange(items []item, id pageID) (start, end int) {
	start = sort.Search(len(items), func(index int) bool { return CompareKeys(items[index].id.prefix, id.prefix) >= 0 })
	for end = start; end < len(items) && findCritBit(&items[end].id.prefix, &id.prefix) >= id.bit; {
		end++
	}
	return start, end
}

func (d *pageDecoder) readItem(header uint64, result *item) {
	length, mask := (header-firstItemHeader)/2, d.readVarint()
	if length > MaxValueBytes || mask >= 1<<KeySize {
		d.reject("item has header=%d and mask=%#x", header, mask)
		length, mask = 0, 0
	}
	for _, value := range d.readBytes(bits.OnesCount64(mask)) {
		d.previousKey[KeySize-1-bits.TrailingZeros64(mask)], mask = value, mask&(mask-1)
	}
	if length > 0 {
		height := d.readVarint()
		*result = makeLeafItem(&d.previousKey, Leaf{Value: d.readBytes(int(length)), Height: height})
		return
	}
	fields := d.readBytes(3)
	*result = item{id: pageID{d.previousKey, fields[0]}, summary: summary{shape{fields[1], fields[2]}, d.readVarint()}, hash: d.readHash()}
	if id := result.id; id.bit >= keyBits || id != makePageID(&id.prefix, id.bit) || result.leafCount < 2 || result.leafCount > maxLeafCount {
		d.reject("reference has prefix=%x, bit=%d and leafCount=%d", id.prefix, id.bit, result.leafCount)
	}
}

// decodePage is decodeItems for a page, whose top branch must be that of id.
func decodePage(buffer []item, id pageID, data []byte) (items []item, appendedWeight int, err error) {
	if items, appendedWeight, err = decodeItems(buffer, id, data); err != nil {
		return items, 0, err
	}
	if len(items) >= 2 {
		if bit, _ := splitItems(items); makePageID(&items[0].id.prefix, bit) == id {
			return items, appendedWeight, nil
		}
	}
	return items, 0, fmt.Errorf("%w: its %d items have another top branch", ErrCorruptPage, len(items))
}
