package audit

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

// sealBlock executes and seals the finalized block, which may be below the tip.
func (l *ledger) sealBlock(block *protocol.Block, voided bitmap.Bitmap, batches ...protocol.Batch) {
	parent := l.chain.GetSeal().Header
	executed := execution.ExecuteBlock(market.Application{}, l.chain.Committee, l.trie, &parent, block, voided, batches).Executed
	l.chain.SealResult(executed.Result)
	l.blocks = append(l.blocks, &protocol.SealedBlock{Record: l.chain.GetRecord(block.Header.Height), Block: *block, Effects: executed.Effects})
}

func TestVoidedSetMustMatchTheChain(t *testing.T) {
	for _, test := range []struct{ isDecided, isSkipped bool }{{true, true}, {true, false}, {false, true}} {
		l := newLedger(t)
		l.sealTransfers(nil)
		batch := protocol.NewBatch(0, 100, []protocol.RawTransaction{l.signTransfer()})
		ordering := l.chain.FinalizeBlock([]protocol.BatchHeader{batch.Header})
		var decisions []protocol.Decision
		if test.isDecided {
			decisions = append(decisions, protocol.Decision{Kind: protocol.VoidBatch, Height: 2})
		}
		deciding := l.chain.FinalizeBlock(nil, decisions...)
		if test.isSkipped {
			var voided bitmap.Bitmap
			voided.Set(0)
			l.sealBlock(ordering, voided)
		} else {
			l.sealBlock(ordering, nil, batch)
		}
		l.sealBlock(deciding, nil)
		l.sealTransfers(nil)
		_, err := Run(t.Context(), Config{Client: l.openClient(t)})
		isNamed := errors.Is(err, ErrMismatch) && strings.Contains(fmt.Sprint(err), "height 2 voids")
		if isValid := test.isDecided == test.isSkipped; isValid && err != nil || !isValid && !isNamed {
			t.Errorf("%+v: err=%v, expected a mismatch at height 2 exactly if the two differ", test, err)
		}
	}
}

func TestOnlyTheEndOfAnEpochAdmitsFurtherVoids(t *testing.T) {
	var firstBatch, bothBatches bitmap.Bitmap
	firstBatch.Set(0)
	bothBatches.Set(0)
	bothBatches.Set(1)
	for _, test := range []struct {
		endHeight uint64
		voided    bitmap.Bitmap
		isValid   bool
	}{{2, bothBatches, true}, {2, firstBatch, true}, {2, nil, false}, {0, bothBatches, false}} {
		var checker voidChecker
		err := errors.Join(
			checker.addHeight(&protocol.BlockHeader{}, test.voided),
			checker.addHeight(&protocol.BlockHeader{ChainState: protocol.ChainState{Voids: []protocol.Void{{Height: 1}}, EndHeight: test.endHeight}}, nil),
			checker.addHeight(&protocol.BlockHeader{ChainState: protocol.ChainState{SealedHeight: 2}}, nil),
		)
		if (err == nil) != test.isValid {
			t.Errorf("%+v: err=%v", test, err)
		}
	}
}
