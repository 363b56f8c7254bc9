// Package simd confirms batches of Ed25519 signatures under the ZIP-215 rules, in 8 lanes, with AVX-512 IFMA or with AVX2 and FMA.
// It never rejects a signature: the caller decides those that it does not confirm.
// Its running time depends on its input, which is public.
package simd

//go:generate go -C generator run . -out ../field_amd64.s

// SignedMessage is the input of one verification.
type SignedMessage struct {
	Key       [32]byte
	Signature [64]byte
	Message   []byte
}
