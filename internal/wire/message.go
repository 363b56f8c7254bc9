package wire

// MessageType numbers the messages. Package protocol lists the ranges.
type MessageType uint8

// MessageSpec is the constant description of a message type.
type MessageSpec struct {
	Type MessageType
	// Bulk selects a separate connection, so that control messages never queue behind data.
	Bulk bool
	// MaxBytes bounds the encoding. A larger message is dropped before it is buffered.
	MaxBytes int
}
