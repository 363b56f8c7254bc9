package membership

import (
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

// copyBytesPerSecond bounds what one consensus node makes an executor write and send (I14).
const copyBytesPerSecond = 256 << 10

// CopyServer runs in the process of an executor. It keeps copies of the changes for which the consensus nodes vote, because
// a block has only the ID of a change, and every consensus node may lose its directory.
type CopyServer struct {
	env          node.Env
	directory    *nodedir.Directory
	epoch        uint64
	consensusIDs []peer.ID
	// isBusy holds the senders whose messages are dropped. They repeat them.
	isBusy map[peer.ID]bool
}

// StartCopyServer returns a CopyServer that stores nothing until EnterEpoch.
func StartCopyServer(env node.Env, directory *nodedir.Directory) *CopyServer {
	s := &CopyServer{env: env, directory: directory, isBusy: map[peer.ID]bool{}}
	node.Handle(env, s.handleCopy, peer.Consensus)
	node.Handle(env, s.handleRequest, peer.Consensus)
	return s
}

// EnterEpoch makes the server accept copies from the consensus nodes of committee.
func (s *CopyServer) EnterEpoch(committee *protocol.Committee, processIDs ProcessIDs) {
	s.epoch, s.consensusIDs = committee.Epoch, processIDs[peer.Consensus]
}

func (s *CopyServer) handleCopy(sender peer.ID, message *changeCopy) {
	senderIndex := slices.Index(s.consensusIDs, sender)
	if senderIndex < 0 || message.epoch != s.epoch+1 || s.isBusy[sender] {
		return
	}
	s.isBusy[sender] = true
	content := wire.Encode(message)
	var err error
	s.env.Go(func() { err = s.directory.AddCopy(message.epoch, message.changeData, senderIndex, content) }, func() {
		if err != nil {
			s.env.Fail(fmt.Errorf("store a copy of the change into epoch %d: %w", message.epoch, err))
			return
		}
		s.env.Send(&copyReceipt{message.computeID()}, sender)
		s.releaseSender(sender, len(content))
	})
}

func (s *CopyServer) handleRequest(sender peer.ID, request *copyRequest) {
	if s.isBusy[sender] {
		return
	}
	s.isBusy[sender] = true
	choice := s.env.Random().Int()
	var content []byte
	s.env.Go(func() { content = s.directory.ReadCopy(request.epoch, request.changeID, choice) }, func() {
		var answer changeCopy
		if wire.Decode(content, &answer) == nil {
			s.env.Send(&answer, sender)
		}
		s.releaseSender(sender, len(content))
	})
}

func (s *CopyServer) releaseSender(sender peer.ID, byteCount int) {
	s.env.After(tickInterval+time.Duration(byteCount)*time.Second/copyBytesPerSecond, func() { delete(s.isBusy, sender) })
}
