package transport

import "time"

// maxBatchBytes bounds the frames that a writer takes at once, beyond the first.
const maxBatchBytes = mebibyte

// queuedFrame references data that other recipients share.
type queuedFrame struct {
	data []byte
	// dueAt is the time of Send plus the emulated delay.
	dueAt time.Time
}

// sendQueue is a FIFO of frames that holds no memory when empty.
type sendQueue struct {
	frames []queuedFrame
	bytes  int
}

func (q *sendQueue) isEmpty() bool { return len(q.frames) == 0 }

func (q *sendQueue) push(frame queuedFrame) {
	q.frames = append(q.frames, frame)
	q.bytes += len(frame.data) + frameMemoryCost
}

// popBatch removes up to about maxBatchBytes of the frames due by deadline. The result shares the
// queue's array, so the caller clears it after use.
func (q *sendQueue) popBatch(deadline time.Time) []queuedFrame {
	count, batchBytes := 0, 0
	for count < len(q.frames) && batchBytes < maxBatchBytes && !q.frames[count].dueAt.After(deadline) {
		batchBytes += len(q.frames[count].data) + frameMemoryCost
		count++
	}
	batch := q.frames[:count]
	q.frames, q.bytes = q.frames[count:], q.bytes-batchBytes
	if q.isEmpty() {
		q.frames = nil
	}
	return batch
}
