package state

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/runtime/storage"
)

const (
	// SectionEntries is a suitable number of entries for a Section.
	SectionEntries = 1 << 14
	// importBatchBytes is the size of the batches that Import ingests. It holds two at a time.
	importBatchBytes = 128 << 20
)

// Section passes consecutive entries of a state to add, which copies them. Sections run concurrently.
type Section func(add func(Entry)) error

// Source emits the sections of a state in key order, until emit returns false.
type Source func(emit func(Section) bool) error

// ComputeRoot returns the root of the state in source, in bounded memory and on all cores. It returns
// ErrInvalidEntry if the keys do not ascend or a value is absent or oversized.
func ComputeRoot(source Source) (merkle.Hash, error) {
	top, err := reduceSource(source, nil)
	return computeTopHash(top), err
}

// Import is ComputeRoot that also replaces the state in pages. A crash leaves the previous state, or one
// for which Open returns ErrNoState. The new state is durable after the next sync.
func Import(pages storage.Store, source Source) (merkle.Hash, error) {
	return importInBatches(pages, source, importBatchBytes)
}

func importInBatches(pages storage.Store, source Source, batchBytes int) (merkle.Hash, error) {
	if err := deletePages(pages); err != nil {
		return merkle.Hash{}, err
	}
	writer := pageIngester{pages: pages, batchBytes: batchBytes}
	top, err := reduceSource(source, writer.addPages)
	if err != nil {
		return merkle.Hash{}, cmp.Or(writer.background.Wait(), err)
	}
	var encoder recordEncoder
	encoder.appendRecord(pageID{}, top)
	writer.late.Set([]byte{rootTable}, encoder.data)
	return computeTopHash(top), cmp.Or(writer.startWrite(), writer.background.Wait())
}

// deletePages durably deletes the state in pages, if there is any.
func deletePages(pages storage.Store) error {
	var batch storage.Batch
	for _, table := range []byte{pageTable, rootTable} {
		if err := pages.Scan([]byte{table}, []byte{table + 1}, func(_, _ []byte) bool {
			batch.DeleteRange([]byte{table}, []byte{table + 1})
			return false
		}); err != nil {
			return err
		}
	}
	return errors.Join(pages.Apply(&batch), pages.Sync())
}

// BuildTrie returns the state in source as a trie in memory.
func BuildTrie(source Source) (*Trie, error) {
	builder := NewBuilder()
	var sectionErr, entryErr error
	err := source(func(section Section) bool {
		sectionErr = section(func(entry Entry) {
			if entryErr == nil {
				entryErr = builder.Add(entry)
			}
		})
		return sectionErr == nil && entryErr == nil
	})
	if err = errors.Join(err, sectionErr, entryErr); err != nil {
		return nil, err
	}
	return builder.Finish(), nil
}

// EmitSections is the Source of a trie that does not change meanwhile.
func (t *Trie) EmitSections(emit func(Section) bool) error {
	emit(func(add func(Entry)) error {
		t.Scan(Key{}, func(entry Entry) bool {
			add(entry)
			return true
		})
		return nil
	})
	return nil
}

func computeTopHash(top []item) merkle.Hash {
	if len(top) == 0 {
		return merkle.Hash{}
	}
	return top[0].computeHash()
}

// reduceSource returns the top item of source, if it has one. usePages, if not nil, receives all pages.
func reduceSource(source Source, usePages func([]storage.Operation) error) (top []item, err error) {
	// spine holds the items that are in no page yet. They are near the path to the last key.
	spine := reducer{encodesPages: usePages != nil}
	reduceSpine := func(isLast bool) error {
		if spine.reduceItems(false, !isLast); usePages == nil {
			return nil
		}
		pages := spine.pages
		spine.pages = nil
		return usePages(pages)
	}
	err = parallel.MapOrdered(context.Background(),
		func(_ context.Context, emit func(Section) bool) error { return source(emit) },
		func(section Section) (*reducer, error) { return reduceSection(section, usePages != nil) },
		func(next *reducer) error {
			if last := len(spine.items) - 1; last >= 0 && len(next.items) > 0 {
				if err := checkKeyOrder(&spine.items[last].id.prefix, &next.items[0].id.prefix); err != nil {
					return err
				}
			}
			spine.items, spine.pages = append(spine.items, next.items...), next.pages
			return reduceSpine(false)
		})
	if err != nil {
		return nil, err
	}
	err = reduceSpine(true)
	return spine.items, err
}

// sectionBuffer holds the entries of one Section.
type sectionBuffer struct {
	items  []item
	values []byte
}

var sectionBuffers = sync.Pool{New: func() any { return new(sectionBuffer) }}

// reduceSection makes the pages that do not depend on the neighbours of section.
func reduceSection(section Section, encodesPages bool) (*reducer, error) {
	buffer := sectionBuffers.Get().(*sectionBuffer)
	defer sectionBuffers.Put(buffer)
	items, values := buffer.items[:0], buffer.values[:0]
	var entryErr error
	err := section(func(entry Entry) {
		if entryErr == nil {
			entryErr = checkValue(&entry, false)
		}
		if entryErr == nil && len(items) > 0 {
			entryErr = checkKeyOrder(&items[len(items)-1].id.prefix, &entry.Key)
		}
		values = append(values, entry.Leaf.Value...)
		leaf := Leaf{Value: values[len(values)-len(entry.Leaf.Value):], Height: entry.Leaf.Height}
		items = append(items, makeLeafItem(&entry.Key, leaf))
	})
	buffer.items, buffer.values = items, values
	if err = errors.Join(err, entryErr); err != nil {
		return nil, err
	}
	r := &reducer{items: items, encodesPages: encodesPages}
	r.reduceItems(true, true)
	r.items = slices.Clone(r.items)
	for index := range r.items {
		r.items[index].leaf.Value = slices.Clone(r.items[index].leaf.Value)
	}
	return r, nil
}

// reducer replaces the items of complete pages with references.
type reducer struct {
	items []item
	// keptCount is the length of the result so far, which overwrites the beginning of items.
	keptCount    int
	encodesPages bool
	encoder      recordEncoder
	pages        []storage.Operation
}

// reduceItems reduces all items. If neither end is open to further keys, one item remains.
func (r *reducer) reduceItems(isLeftOpen, isRightOpen bool) {
	if r.keptCount = 0; len(r.items) < 2 {
		return
	}
	if hash, top := r.reduceRange(0, len(r.items), isLeftOpen, isRightOpen); !isLeftOpen && !isRightOpen {
		r.closePage(0, r.keptCount, hash, top)
	}
	r.items = r.items[:r.keptCount]
}

// reduceRange reduces the subtree of items[start:end]. It returns zeros if an end of the subtree is open.
func (r *reducer) reduceRange(start, end int, isLeftOpen, isRightOpen bool) (merkle.Hash, summary) {
	if end-start == 1 {
		kept := &r.items[r.keptCount]
		*kept, r.keptCount = r.items[start], r.keptCount+1
		return kept.computeHash(), kept.summary
	}
	bit, leftCount := splitItems(r.items[start:end])
	var hashes hashPair
	var summaries [2]summary
	leftStart := r.keptCount
	hashes[0], summaries[0] = r.reduceRange(start, start+leftCount, isLeftOpen, false)
	rightStart := r.keptCount
	hashes[1], summaries[1] = r.reduceRange(start+leftCount, end, false, isRightOpen)
	if isLeftOpen || isRightOpen {
		return merkle.Hash{}, summary{}
	}
	joined, rightCount := joinSummaries(summaries), r.keptCount-rightStart
	if summaries[0].isPageUnder(joined.tier) {
		r.closePage(leftStart, rightStart, hashes[0], summaries[0])
	}
	if summaries[1].isPageUnder(joined.tier) {
		r.closePage(r.keptCount-rightCount, r.keptCount, hashes[1], summaries[1])
	}
	return hashBranch(bit, &hashes), joined
}

// closePage replaces the kept items[start:end] with a reference, unless they are one already.
func (r *reducer) closePage(start, end int, hash merkle.Hash, top summary) {
	if end-start == 1 {
		return
	}
	id := makePageID(&r.items[start].id.prefix, findCritBit(&r.items[start].id.prefix, &r.items[end-1].id.prefix))
	if r.encodesPages {
		key := r.encoder.encodeStoreKey(id)
		r.encoder.appendRecord(id, r.items[start:end])
		r.pages = append(r.pages, storage.Operation{Kind: storage.Set, Key: key, Value: r.encoder.takeData()})
	}
	r.items[start] = item{id: id, summary: top, hash: hash}
	r.keptCount = start + 1 + copy(r.items[start+1:], r.items[end:r.keptCount])
}
