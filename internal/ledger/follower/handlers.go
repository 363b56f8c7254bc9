package follower

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

func (f *Follower) handleBlocks(sender peer.ID, message *protocol.FinalizedBlocks) {
	blocks := message.Blocks
	if len(blocks) == 0 {
		return
	}
	last := &blocks[len(blocks)-1].Header
	f.blocks.pacers[f.getSenderIndex(sender)].recordMessage(blocks[0].Header.Height, last.Height, f.env.Now())
	if index := f.findSource(sender); index >= 0 {
		f.sources[index].height = max(f.sources[index].height, last.Height)
	}
	links := make([]link, len(blocks))
	for index := range blocks {
		links[index] = makeBlockLink(&blocks[index].Header)
	}
	f.submitClaim(&claim{
		sender: sender, key: claimKey{blockKind, last.Height}, itemCount: len(blocks), links: links,
		isNeeded: func() bool {
			return last.Height > f.tip.Height || slices.ContainsFunc(blocks, func(block protocol.Block) bool {
				return f.blocks.needs(block.Header.Height) || f.runHeight > 0 && block.Header.Height == f.runHeight
			})
		},
		check: func() error { return verifyBlocks(f.config.Committee, message) },
		apply: func() {
			// A quorum verified the seal of a finalized block.
			var seal *protocol.Seal
			for index := range blocks {
				f.blocks.add(blocks[index].Header.Height, blocks[index])
				if blocks[index].Payload.Seal != nil {
					seal = blocks[index].Payload.Seal
				}
			}
			if seal != nil && seal.Header.Height > f.seal.Header.Height {
				f.lineages[sealKind].addLink(makeResultLink(&seal.Header), f.getSenderIndex(sender))
			}
			if blocks[0].Header.Height <= f.runHeight && f.runHeight <= last.Height {
				f.runHeight = 0
			}
			if f.config.OnRun != nil {
				f.config.OnRun(message)
			}
			f.advance(last, message.Finalization, seal)
		},
	})
}

func verifyBlocks(committee *protocol.Committee, message *protocol.FinalizedBlocks) error {
	blocks := message.Blocks
	for index := range blocks {
		if err := blocks[index].CheckPayloadHash(); err != nil {
			return err
		}
		if index > 0 && blocks[index].Header.Parent != blocks[index-1].Header.ComputeID() {
			return fmt.Errorf("%w block %d: Parent is not the preceding block", protocol.ErrInvalid, blocks[index].Header.Height)
		}
	}
	return committee.Signatures().VerifyFinalization(&blocks[len(blocks)-1].Header, message.Finalization)
}

func getRecordHeight(record *protocol.SealRecord) uint64 { return record.Approved.Result.Header.Height }

func (f *Follower) handleSeals(sender peer.ID, message *protocol.SealRecords) {
	if all := message.Records; len(all) > 0 {
		f.seals.pacers[f.getSenderIndex(sender)].recordMessage(getRecordHeight(&all[0]), getRecordHeight(&all[len(all)-1]), f.env.Now())
	}
	// A reply may skip heights that its sender lacks. Only the records below that gap are one chain.
	var links []link
	for index := range message.Records {
		item := makeResultLink(&message.Records[index].Approved.Result.Header)
		if index > 0 && item.parent != links[index-1].id {
			break
		}
		links = append(links, item)
	}
	// Each record has its own signature, so those that would be discarded are not verified.
	var records []*protocol.SealRecord
	linkCount := 0
	for index := range links {
		record := &message.Records[index]
		height := getRecordHeight(record)
		isAscending := len(records) == 0 || height > getRecordHeight(records[len(records)-1])
		if isAscending && (f.seals.needs(height) || index == len(links)-1 && height > f.seal.Header.Height) {
			records, linkCount = append(records, record), index+1
		}
	}
	if len(records) == 0 {
		return
	}
	last, links := records[len(records)-1].GetSeal(), links[:linkCount]
	f.submitClaim(&claim{
		sender: sender, key: claimKey{sealKind, last.Header.Height}, itemCount: len(message.Records), links: links,
		isNeeded: func() bool {
			return last.Header.Height > f.seal.Header.Height ||
				slices.ContainsFunc(records, func(record *protocol.SealRecord) bool { return f.seals.needs(getRecordHeight(record)) })
		},
		check: func() error { return verifyRecords(f.config.Committee, records) },
		apply: func() {
			for _, record := range records {
				f.seals.add(getRecordHeight(record), *record)
			}
			f.advance(nil, protocol.QuorumSignature{}, &last)
		},
	})
}

func verifyRecords(committee *protocol.Committee, records []*protocol.SealRecord) error {
	statements, signatures := make([][]byte, len(records)), make([]bls.Signature, len(records))
	for index, record := range records {
		result := &record.Approved.Result
		if err := result.CheckChunksRoot(); err != nil {
			return err
		}
		statements[index], signatures[index] = committee.Statements().EncodeSeal(result.Header.ComputeID()), record.Signature
	}
	if !bls.VerifyMany(slices.Repeat([]*bls.PublicKey{committee.SealKey}, len(records)), statements, signatures) {
		return fmt.Errorf("%w seal signature among %d records from height %d", protocol.ErrInvalid, len(records), getRecordHeight(records[0]))
	}
	return nil
}
